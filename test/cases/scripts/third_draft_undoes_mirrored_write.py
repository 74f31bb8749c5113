#!/usr/bin/env python3
"""F3, G15: a lock's holder writes one byte through two other opens, each of another version. It syncs
the second write, but the saved file has the first. With --control both writes use one open."""
import contextlib, fcntl
from cluster import *


def check_write_order(path, other_path):
    for first_index in range(2):
        with contextlib.ExitStack() as stack:
            files = []
            for _ in range(3):
                write_file(f"{other_path}{first_index}", b"0")
                files.append(stack.enter_context(open(f"{path}{first_index}", "r+b", buffering=0)))
            first, second, locked = files[first_index], files[first_index if IS_CONTROL else 1 - first_index], files[2]
            fcntl.flock(locked, fcntl.LOCK_EX)
            os.pwrite(first.fileno(), b"1", 0)
            os.pwrite(second.fileno(), b"2", 0)
            os.fsync(second)
            fcntl.flock(locked, fcntl.LOCK_UN)
        content = read_file(f"{other_path}{first_index}")
        check_promise(content == b"2", f"the file has {content} after the fsync of b'2'")


run_file_cases(globals())
