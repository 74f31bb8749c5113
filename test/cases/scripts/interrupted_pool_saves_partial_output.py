#!/usr/bin/env python3
"""F6, G11: the partial output of a pool is saved if its parent is killed or fails, or if a worker is terminated inside a task.

--control lets every job finish."""
from cluster import *
from opener_workers import run_job

JOB = """
import multiprocessing, os, signal, sys, time
with multiprocessing.get_context(sys.argv[1]).Pool(4) as pool:
    pool.starmap(os.write, [(1, b"x")] * 64, 1)
    exec(sys.argv[2])
"""
BUSY_WORKER = """
if os.fork() == 0:
    os.write(1, b"half")
    os.write(os.open(os.devnull, os.O_WRONLY), b"progress")
    os.kill(os.getpid(), signal.SIGTERM)
os.wait()
"""


def run_jobs(path, other_path, ending):
    for start_method in "fork", "forkserver":
        write_file(path, b"old")
        command = [sys.executable, "-c", JOB, start_method, "" if IS_CONTROL else ending]
        # The shell opens the file. The pipe ends once every process of the job has exited.
        subprocess.run(["sh", "-c", 'exec >"$0"; "$@"; exit', path, *command], stderr=subprocess.PIPE, timeout=120)
        content = read_file(other_path)
        check_promise(content == (b"x" * 64 if IS_CONTROL else b"old"), f"with {start_method} the file has {content}")


def check_killed_parent(path, other_path):
    run_jobs(path, other_path, "os.kill(os.getpid(), signal.SIGTERM)")


def check_busy_worker(path, other_path):
    run_jobs(path, other_path, BUSY_WORKER)


def check_failed_parent_of_fork_server(path, other_path):
    """The worker's parent exits with 0 after the job has failed, as Python's fork server does."""
    job = f"""
import os, signal
(result_reader, result_writer), (alive_reader, alive_writer) = os.pipe(), os.pipe()
if os.fork() == 0:
    os.close(alive_writer)
    ready_reader, ready_writer = os.pipe()
    if (worker := os.fork()) == 0:
        os.write(1, b"half")
        os.write(ready_writer, b"1")
        os.read(alive_reader, 4)
    os.read(ready_reader, 1)
    os.kill(worker, signal.SIGTERM)
    os.wait()
    os.write(result_writer, b"1")
    os.read(alive_reader, 1)
    os._exit(0)
os.read(result_reader, 1)
os._exit({int(not IS_CONTROL)})
"""
    write_file(path, b"old")
    subprocess.run(["sh", "-c", 'exec 3>"$0"; "$@" 2>&1 >&3 | cat', path, sys.executable, "-c", job], stderr=subprocess.PIPE, timeout=120)
    check_promise(read_file(other_path) == (b"half" if IS_CONTROL else b"old"), f"the file has {read_file(other_path)}")


def check_busy_workers_of_opener(path, other_path):
    run_job(path, other_path, "busy", b"old")


def check_killed_opener(path, other_path):
    run_job(path, other_path, "kill", b"old")


run_file_cases(globals())
