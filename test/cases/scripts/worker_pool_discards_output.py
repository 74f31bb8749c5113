#!/usr/bin/env python3
"""B10, G2: `python3 job.py >f` exits with 0 and saves nothing, if workers of `with multiprocessing.Pool()` have printed.

The end of the block sends SIGTERM to the idle workers. --control calls close and join first.
"""
from cluster import *

RUN_COUNT, FRAME_COUNT = 10, 16
JOB = f"""
import multiprocessing
def check_frame(frame):
    print(f"frame {{frame}} is good", flush=True)
with multiprocessing.get_context("fork").Pool(8) as pool:
    pool.map(check_frame, range({FRAME_COUNT}))
    if {IS_CONTROL}:
        pool.close()
        pool.join()
"""


def check_pool_output(path, other_path):
    lost_count = 0
    for _ in range(RUN_COUNT):
        write_file(other_path, b"old report\n")
        subprocess.run(["bash", "-c", '"$1" -c "$2" >"$0"', path, sys.executable, JOB], check=True)
        lost_count += not poll_until(lambda: read_file(other_path).count(b"is good") == FRAME_COUNT, 0.5)
    check_promise(lost_count == 0, f"{lost_count} of {RUN_COUNT} jobs exited with 0 and their output was not saved")


run_file_cases(globals())
