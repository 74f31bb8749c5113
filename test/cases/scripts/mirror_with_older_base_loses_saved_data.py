#!/usr/bin/env python3
"""F3, G15: a lock holder's second open that a reader keeps at an older version destroys what another mount has saved under the lock.

With --control there is no reader.
"""
import contextlib, fcntl
from cluster import *


@contextlib.contextmanager
def open_descriptor(path, flags):
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def open_reader(path):
    return contextlib.nullcontext() if IS_CONTROL else open_descriptor(path, os.O_RDONLY)


def write_under_lock(path, data, offset):
    with open_descriptor(path, os.O_RDWR) as descriptor:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.pwrite(descriptor, data, offset)
        fcntl.flock(descriptor, fcntl.LOCK_UN)


def compare_content(path, expected):
    actual = read_file(path)
    check_promise(actual == expected, f"the saved content is {actual}, expected {expected}")


def check_append(path, other_path):
    """The holder updates a header through the locked descriptor, and appends a line through an earlier one."""
    write_file(path, b"count=1\nline 1\n")
    with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as appender, open_reader(path):
        write_under_lock(other_path, b"count=2\nline 1\nline 2\n", 0)
        with open_descriptor(path, os.O_RDWR) as locker:
            fcntl.flock(locker, fcntl.LOCK_EX)
            os.pwrite(locker, b"count=3", 0)
            os.write(appender, b"line 3\n")
            fcntl.flock(locker, fcntl.LOCK_UN)
    compare_content(other_path, b"count=3\nline 1\nline 2\nline 3\n")


def check_third_open(path, other_path):
    """The holder updates the header through a third descriptor, which joins the group after the appender."""
    write_file(path, b"count=1\nline 1\n")
    with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as appender, open_reader(path):
        write_under_lock(other_path, b"count=2\nline 1\nline 2\n", 0)
        with open_descriptor(path, os.O_WRONLY) as writer:
            write_under_lock(other_path, b"count=3\nline 1\nline 2\nline 3\n", 0)
            with open_descriptor(path, os.O_RDWR) as locker:
                os.write(appender, b"line 4\n")
                fcntl.flock(locker, fcntl.LOCK_EX)
                os.pwrite(writer, b"count=5", 0)
                os.write(appender, b"line 5\n")
                fcntl.flock(locker, fcntl.LOCK_UN)
    compare_content(other_path, b"count=5\nline 1\nline 2\nline 3\nline 4\nline 5\n")


def check_append_after_truncation(path, other_path):
    """The holder empties the file through the locked descriptor, and appends a line through an earlier one."""
    write_file(path, b"line 1\n")
    with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as appender, open_reader(path):
        write_under_lock(other_path, b"line 1\nline 2\n", 0)
        with open_descriptor(path, os.O_RDWR) as locker:
            fcntl.flock(locker, fcntl.LOCK_EX)
            os.ftruncate(locker, 0)
            os.write(appender, b"line 3\n")
            fcntl.flock(locker, fcntl.LOCK_UN)
    compare_content(other_path, b"line 3\n")


def check_second_lock(path, other_path):
    """The holder locks twice through one descriptor, and writes through another."""
    write_file(path, b"....")
    with open_descriptor(path, os.O_RDWR) as locker:
        write_under_lock(other_path, b"a", 0)
        with open_descriptor(path, os.O_RDWR) as writer:
            fcntl.flock(locker, fcntl.LOCK_EX)
            os.pwrite(writer, b"b", 1)
            fcntl.flock(locker, fcntl.LOCK_UN)
            with open_reader(path):
                write_under_lock(other_path, b"c", 2)
                fcntl.flock(locker, fcntl.LOCK_EX)
                os.pwrite(writer, b"d", 3)
                fcntl.flock(locker, fcntl.LOCK_UN)
    compare_content(other_path, b"abcd")


if __name__ == "__main__":
    run_file_cases(globals())
