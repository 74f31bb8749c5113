"""A job whose daemon workers fill its mapping. With the ending "wait", it exits only once they sleep."""
from cluster import *

SIZE = 20 * 4096
JOB = f"""
import mmap, multiprocessing, sys, time
with open(sys.argv[1], "r+b") as file:
    mapping = mmap.mmap(file.fileno(), 0)
context = multiprocessing.get_context("fork")
queue = context.JoinableQueue()
def run_tasks():
    for offset in iter(queue.get, None):
        mapping[offset:offset + 4096] = b"n" * 4096
        queue.task_done()
workers = [context.Process(target=run_tasks, daemon={not IS_CONTROL}) for _ in range(3)]
for worker in workers:
    worker.start()
for offset in range(0, {SIZE}, 4096):
    queue.put(offset)
queue.join()
while sys.argv[2] == "wait" and any(open("/proc/%d/stat" % worker.pid).read().rpartition(")")[2].split()[0] != "S" for worker in workers):
    time.sleep(0.01)
for _ in workers * {IS_CONTROL}:
    queue.put(None)
"""


def run_daemon_workers(path, other_path, ending):
    write_file(path, b"o" * SIZE)
    subprocess.run([sys.executable, "-c", JOB, path, ending], check=True)
    check_promise(poll_until(lambda: read_file(other_path) == b"n" * SIZE, 3), "the job exited with 0, and its stores are lost")
