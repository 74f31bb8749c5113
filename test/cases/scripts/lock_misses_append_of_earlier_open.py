#!/usr/bin/env python3
# Expected to fail.
"""F3, G15: a lock holder's descriptor misses its append or mapped store through an open from before another mount's save.

A read-only descriptor misses every write of that open. With --control no other mount saves."""
import fcntl, mmap
from cluster import *


def read_after_change(path, other_path, earlier_mode, locked_mode, change, expected):
    write_file(path, b"0")
    with open(path, earlier_mode, buffering=0) as earlier:
        if not IS_CONTROL:
            write_file(other_path, b"0")
        with open(path, locked_mode, buffering=0) as locked:
            fcntl.flock(locked, fcntl.LOCK_EX)
            change(earlier)
            content = locked.read()
    check_promise(content == expected, f"the locked descriptor read {content}, expected {expected}")


def check_append(path, other_path):
    read_after_change(path, other_path, "ab", "r+b", lambda file: file.write(b"1"), b"01")


def check_store(path, other_path):
    read_after_change(path, other_path, "r+b", "r+b", lambda file: mmap.mmap(file.fileno(), 1).write(b"1"), b"1")


def check_read_only_lock(path, other_path):
    read_after_change(path, other_path, "r+b", "rb", lambda file: file.write(b"1"), b"1")


run_file_cases(globals())
