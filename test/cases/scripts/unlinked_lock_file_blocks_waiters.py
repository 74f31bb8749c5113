#!/usr/bin/env python3
"""F19: the close of a lock file that was opened with O_TRUNC, and that another mount has unlinked, does not release its flock. --control keeps the file."""
import fcntl
from cluster import *


def try_lock(descriptor, operation=fcntl.LOCK_EX):
    try:
        fcntl.flock(descriptor, operation | fcntl.LOCK_NB)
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
    is_granted = poll_until(lambda: try_lock(waiter), 10)
    os.close(waiter)
    check_promise(is_granted, "the lock is still held 10 s after its holder's last close")


def check_unlock_after_fsync(path, other_path):
    for operation in (fcntl.LOCK_UN, fcntl.LOCK_SH):
        write_file(path, b"")
        holder, waiter = os.open(path, os.O_RDWR | os.O_TRUNC), os.open(other_path, os.O_RDWR)
        fcntl.flock(holder, fcntl.LOCK_EX)
        if not IS_CONTROL:
            os.unlink(other_path)
        os.fsync(holder)
        os.write(holder, b"written under the lock")
        fcntl.flock(holder, operation)
        content, is_granted = read_file(other_path), try_lock(waiter, fcntl.LOCK_SH)
        os.close(holder)
        os.close(waiter)
        check_promise(is_granted, f"the exclusive lock is still held after flock({operation})")
        check_promise(content == b"written under the lock", f"another mount read {content} after flock({operation})")


run_file_cases(globals())
