#!/usr/bin/env python3
"""G15, G14, B10: under one exclusive lock, a write through the locked descriptor undoes what the holder has saved by path.

The trigger is an idle write open, such as the next waiter's, made after another mount's save and before the lock. --control omits it.
"""
import fcntl
from cluster import *


def update_under_lock(path, other_path, change_by_path):
    write_file(path, b"count=0\n")
    with open(path, "r+b", buffering=0) as holder:
        with open(other_path, "r+b", buffering=0) as previous_holder:
            fcntl.flock(previous_holder, fcntl.LOCK_EX)
            previous_holder.write(b"count=1\nrow 1\n")
        command = ["sh", "-c", 'exec 3<>"$0"; echo; read line', os.devnull if IS_CONTROL else path]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as waiter:
            waiter.stdout.readline()
            fcntl.flock(holder, fcntl.LOCK_EX)
            change_by_path()
            os.pwrite(holder.fileno(), b"count=2\n", 0)
            fcntl.flock(holder, fcntl.LOCK_UN)
    return read_file(other_path)


def check_append(path, other_path):
    content = update_under_lock(path, other_path, lambda: write_file(path, b"row 2\n", os.O_APPEND, sync=True))
    check_promise(content == b"count=2\nrow 1\nrow 2\n", f"row 2 was fsynced and closed, but the file is {content}")


def check_truncate(path, other_path):
    content = update_under_lock(path, other_path, lambda: os.truncate(path, 8))
    check_promise(content == b"count=2\n", f"the file was truncated to 8 bytes, but is {content}")


run_file_cases(globals())
