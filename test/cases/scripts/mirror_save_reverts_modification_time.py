#!/usr/bin/env python3
"""F18: a process locks a file through one descriptor, and writes it and sets its times through another. The close succeeds,
but the modification time is that of the write. With --control it takes no lock."""
import fcntl
from cluster import *

MODIFICATION_TIME = 1000000000


def write_and_set_time(locked, writer):
    if not IS_CONTROL:
        fcntl.flock(locked, fcntl.LOCK_EX)
    writer.write(b"header")
    os.fsync(writer)
    writer.write(b"body")
    os.utime(writer.fileno(), (MODIFICATION_TIME, MODIFICATION_TIME))
    writer.close()


def require_time(path):
    actual = os.stat(path).st_mtime
    check_promise(actual == MODIFICATION_TIME, f"the modification time is {actual}, expected {MODIFICATION_TIME}")


def check_truncating_open(path, other_path):
    write_file(path, b"old")
    with open(path, "ab") as locked, open(path, "wb", buffering=0) as writer:
        write_and_set_time(locked, writer)
    require_time(other_path)


def check_earlier_open(path, other_path):
    write_file(path, b"old")
    with open(path, "r+b", buffering=0) as writer:
        write_file(other_path, b"new")
        with open(path, "r+b") as locked:
            write_and_set_time(locked, writer)
    require_time(other_path)


run_file_cases(globals())
