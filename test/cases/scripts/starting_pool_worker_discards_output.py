#!/usr/bin/env python3
# Expected to fail.
"""B10, G2: a job exits with 0 and saves nothing, if `with Pool()` ends a worker that has printed to standard output and is still starting.

With --control the worker prints nothing."""
from cluster import *
from starting_worker import run_starting_worker


def check_output_of_starting_worker(path, other_path):
    run_starting_worker(path, other_path, "stdout")


run_file_cases(globals())
