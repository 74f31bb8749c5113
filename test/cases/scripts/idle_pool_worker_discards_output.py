#!/usr/bin/env python3
"""B10, G2: `python3 job.py >f 2>&1` exits with 0 and saves nothing, if a worker of `with Pool()` printed at its start and got no task.

A warning of an imported module suffices. --control calls close and join first."""
from cluster import *
from starting_worker import run_starting_worker

RUN_COUNT = 3
JOB = f"""
import multiprocessing, time, warnings
with multiprocessing.get_context("spawn").Pool(8, initializer=warnings.warn, initargs=["no GPU was found"]) as pool:
    pool.map(time.sleep, [1])
    print("all frames are good", flush=True)
    if {IS_CONTROL}:
        pool.close()
        pool.join()
"""


def check_pool_output(path, other_path):
    lost_count = 0
    for _ in range(RUN_COUNT):
        write_file(other_path, b"old report\n")
        subprocess.run(["bash", "-c", '"$1" -c "$2" >"$0" 2>&1', path, sys.executable, JOB], check=True)
        lost_count += not poll_until(lambda: b"are good" in read_file(other_path), 0.5)
    check_promise(lost_count == 0, f"{lost_count} of {RUN_COUNT} jobs exited with 0 and their output was not saved")


def check_warning_of_starting_worker(path, other_path):
    run_starting_worker(path, other_path, "stderr")


def run_tasks(path, other_path, task):
    job = "import multiprocessing, sys\nwith multiprocessing.get_context('fork').Pool(4) as pool: pool.map(exec, sys.argv[1:] * 8, 1)"
    write_file(path, b"old report\n")
    subprocess.run(["bash", "-c", '"$@" >"$0"', path, sys.executable, "-c", job, task], check=True)
    check_promise(read_file(other_path) == b"x" * 8, f"the job exited with 0, but the file has {read_file(other_path)}")


def check_output_of_subprocesses(path, other_path):
    run_tasks(path, other_path, "import subprocess, sys; subprocess.run([sys.executable, '-c', 'print(end=chr(120))'])")


run_file_cases(globals())
