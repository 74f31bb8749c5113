"""A job that opens a file, has its workers write to it, and terminates them."""
from cluster import *

JOB = f"""
import logging, multiprocessing, os, sys, time
logging.basicConfig(filename=sys.argv[1], filemode="w", format="%(message)s")
context = multiprocessing.get_context("fork")
queue = context.JoinableQueue()
def run_tasks():
    for message in iter(queue.get, None):
        logging.warning(message)
        queue.task_done()
        if message == "busy":
            time.sleep(600)
workers = [context.Process(target=run_tasks) for _ in range(3)]
for worker in workers:
    worker.start()
for worker in workers:
    queue.put(sys.argv[2])
queue.join()
while any(open("/proc/%d/stat" % worker.pid).read().rpartition(")")[2].split()[0] != "S" for worker in workers):
    time.sleep(0.01)
for worker in workers:
    queue.put(None) if {IS_CONTROL} and sys.argv[2] == "done" else worker.terminate()
for worker in workers:
    worker.join()
if sys.argv[2] == "kill":
    os.kill(os.getpid(), 9)
"""


def run_job(path, other_path, message, expected):
    write_file(path, b"old")
    assert subprocess.run([sys.executable, "-c", JOB, path, message]).returncode == (-9 if message == "kill" else 0)
    content = read_file(other_path)
    check_promise(content == expected, f"the file has {content}, expected {expected}")
