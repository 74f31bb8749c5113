#!/usr/bin/env python3
# Expected to fail.
"""F3, G15: a locked descriptor that shares its version with a reader misses its holder's change through a second open. With --control there is no reader."""
import contextlib, fcntl
from cluster import *


def read_after_write(path, locked_mode, second_mode):
    write_file(path, b"0")
    with open(path, locked_mode, buffering=0) as locked, contextlib.nullcontext() if IS_CONTROL else open(path, "rb"):
        fcntl.flock(locked, fcntl.LOCK_EX)
        with open(path, second_mode, buffering=0) as second:
            second.write(b"1")
            content = locked.read()
    check_promise(content == b"1", f"the locked descriptor read {content}")


def check_read_only_lock(path, _):
    read_after_write(path, "rb", "r+b")


def check_truncation(path, _):
    read_after_write(path, "r+b", "wb")


run_file_cases(globals())
