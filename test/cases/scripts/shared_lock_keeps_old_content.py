#!/usr/bin/env python3
# Expected to fail.
"""F19: a shared lock does not move a descriptor with unsaved writes to the current content. With --control the lock is exclusive."""
import fcntl
from cluster import *


def check_lock(path, other_path):
    write_file(path, b"- old")
    with open(path, "r+b", buffering=0) as file:
        file.write(b"+")
        write_file(other_path, b"- new")
        fcntl.flock(file, fcntl.LOCK_EX if IS_CONTROL else fcntl.LOCK_SH)
        content = os.pread(file.fileno(), 5, 0)
    check_promise(content == b"+ new", f"the locked descriptor read {content}")


run_file_cases(globals())
