#!/usr/bin/env python3
"""B10, F18: SIGTERM to an idle process discards finished stores to a shared mapping. --control lets that process exit normally.

It is a daemon worker that has finished every task of a JoinableQueue. The job exits with 0."""
from cluster import *
from daemon_workers import run_daemon_workers


def check_daemon(path, other_path):
    run_daemon_workers(path, other_path, "wait")


run_file_cases(globals())
