#!/usr/bin/env python3
# Expected to fail.
"""B10: a job opens a file, its workers write to it and finish every task, and SIGTERM ends them. The job exits with 0, and the file is discarded.

--control lets the workers exit normally."""
from cluster import *
from opener_workers import run_job


def check_idle_workers(path, other_path):
    run_job(path, other_path, "done", b"done\n" * 3)


run_file_cases(globals())
