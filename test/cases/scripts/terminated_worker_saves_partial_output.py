#!/usr/bin/env python3
# Expected to fail.
"""F6, G11: a pool's worker is terminated inside a task, after it has printed and then written elsewhere. Its job exits with 0, which saves the partial output.

With --control the worker writes nowhere else."""
from cluster import *

JOB = f"""
import mmap, multiprocessing, os, time
has_started = mmap.mmap(-1, 1)
def render():
    os.write(1, b"half")
    if not {IS_CONTROL}:
        os.write(os.open(os.devnull, os.O_WRONLY), b"progress")
    has_started[0] = 1
    while True:
        pass
with multiprocessing.get_context("fork").Pool(1) as pool:
    pool.apply_async(render)
    while not has_started[0]:
        time.sleep(0.1)
"""


def check_terminated_task(path, other_path):
    write_file(path, b"old frame")
    subprocess.run(["bash", "-c", '"$@" >"$0"', path, sys.executable, "-c", JOB], check=True)
    check_promise(not poll_until(lambda: read_file(other_path) != b"old frame", 2), f"another mount reads {read_file(other_path)}")


run_file_cases(globals())
