#!/usr/bin/env python3
# Expected to fail.
"""F19: the close of a lock file that was opened with O_TRUNC, and that another mount has unlinked, does not release its flock. --control keeps the file."""
import fcntl
from cluster import *


def try_lock(descriptor):
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def check_release(path, other_path):
    write_file(path, b"")
    holder, waiter = os.open(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC), os.open(other_path, os.O_RDWR)
    if not IS_CONTROL:
        os.unlink(other_path)
    fcntl.flock(holder, fcntl.LOCK_EX)
    os.close(holder)
    is_granted = wait_until(lambda: try_lock(waiter), 10)
    os.close(waiter)
    check_promise(is_granted, "the lock is still held 10 s after its holder's last close")


run_file_cases(globals())
