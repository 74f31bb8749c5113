#!/usr/bin/env python3
"""G2, G15: a lock's holder writes through an open from before another mount's save, and then replaces the file with O_TRUNC.
Its locked descriptor keeps the earlier content, and its next write restores the canceled bytes over the saved replacement.

With --control the first write is omitted."""
import fcntl
from cluster import *


def replace_under_lock(path, other_path, finish):
    write_file(path, b"old")
    with open(path, "r+b", buffering=0) as earlier:
        write_file(other_path, b"other mount")
        with open(path, "r+b", buffering=0) as locked:
            fcntl.flock(locked, fcntl.LOCK_EX)
            if not IS_CONTROL:
                os.pwrite(earlier.fileno(), b"FIRST", 2)
            write_file(path, b"second")
            finish(locked)
            fcntl.flock(locked, fcntl.LOCK_UN)
    return read_file(other_path)


def require_content(actual, expected, description):
    check_promise(actual == expected, f"{description} read {actual}, expected {expected}")


def check_read(path, other_path):
    replace_under_lock(path, other_path, lambda locked: require_content(locked.read(), b"second", "the locked descriptor"))


def check_unlock(path, other_path):
    require_content(replace_under_lock(path, other_path, lambda locked: None), b"second", "the other mount")


def check_write(path, other_path):
    require_content(replace_under_lock(path, other_path, lambda locked: locked.write(b"S")), b"Second", "the other mount")


run_file_cases(globals())
