#!/usr/bin/env python3
"""G16: on a healthy cluster, some of 100 threads that overwrite one file through one mount get ESTALE from open.

--control uses 4 threads."""
import threading
from concurrent.futures import ThreadPoolExecutor
from cluster import *

THREAD_COUNT = 4 if IS_CONTROL else 100


def check_overwrites(path, other_path):
    def overwrite_file():
        barrier.wait()
        with open(os.open(path, os.O_WRONLY | os.O_TRUNC), "wb") as file:
            file.write(b"new")

    write_file(path, b"old")
    barrier = threading.Barrier(THREAD_COUNT)
    for _ in range(2):
        with ThreadPoolExecutor(THREAD_COUNT) as pool:
            futures = [pool.submit(overwrite_file) for _ in range(THREAD_COUNT)]
        errors = [future.exception() for future in futures if future.exception()]
        check_promise(not errors, f"{len(errors)} of {THREAD_COUNT} overwrites failed: {errors[:1]}")


run_file_cases(globals())
