#!/usr/bin/env python3
# Expected to fail.
"""G15, G11, F2: an unlock saves the truncation of another open without its written bytes, so the next holder reads an empty file."""
import fcntl, os
from cluster import *
from saves_helpers import *


def check_unlock():
    with Cluster() as cluster:
        path, other_path = get_paths(cluster, "list")
        write_file(path, b"first\n")
        with open(path, "rb") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            expected = lock.read() + b"second\n"
            with open(path, "wb", buffering=0) as output:
                output.write(expected)
                if IS_CONTROL:
                    os.fsync(output.fileno())
                fcntl.flock(lock, fcntl.LOCK_UN)
                with open(other_path, "rb") as next_holder:
                    fcntl.flock(next_holder, fcntl.LOCK_EX)
                    content = next_holder.read()
        check_promise(content == expected, f"the next lock holder, on another mount, read {content!r}, expected {expected!r}")


run_case(check_unlock)
