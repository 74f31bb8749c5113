#!/usr/bin/env python3
"""G14: an O_APPEND descriptor that once truncated a live file erases every later saved append of other mounts, at each periodic save.

--control calls fsync after the truncation, instead of relying on the periodic save."""
import fcntl, os
from cluster import *


def run_appenders(path, other_path, flags):
    descriptor = os.open(path + ".log", os.O_WRONLY | os.O_CREAT | os.O_APPEND | flags)
    if not flags:
        os.write(descriptor, b"rotated\n")
        os.fsync(descriptor)
        os.ftruncate(descriptor, 0)
    os.write(descriptor, b"a1\n")
    if IS_CONTROL:
        os.fsync(descriptor)
    wait_until(lambda: os.path.exists(other_path + ".log") and read_file(other_path + ".log") == b"a1\n", 60)
    write_file(other_path + ".log", b"b1\n", os.O_APPEND, sync=True)
    os.write(descriptor, b"a2\n")
    os.close(descriptor)
    content = read_file(other_path + ".log")
    check_promise(content == b"a1\nb1\na2\n", f"the log is {content!r} after the saved append b1")


def check_truncating_open(path, other_path):
    run_appenders(path, other_path, os.O_TRUNC)


def check_ftruncate(path, other_path):
    run_appenders(path, other_path, 0)


def check_idle_close(path, other_path):
    descriptor = os.open(path + ".log", os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_TRUNC)
    if IS_CONTROL:
        os.fsync(descriptor)
    wait_until(lambda: os.path.exists(other_path + ".log"), 60)
    write_file(other_path + ".log", b"b1\n", os.O_APPEND)
    os.close(descriptor)
    check_promise(read_file(other_path + ".log") == b"b1\n", "a close without a write erased the saved append b1")


def check_flag_set_later(path, other_path):
    """GNU make sets O_APPEND on the output that it inherits."""
    descriptor = os.open(path + ".log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
    os.write(descriptor, b"a1\n")
    if IS_CONTROL:
        os.fsync(descriptor)
    wait_until(lambda: os.path.exists(other_path + ".log") and read_file(other_path + ".log") == b"a1\n", 60)
    write_file(other_path + ".log", b"b1\n", os.O_APPEND)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    os.write(descriptor, b"a2\n")
    os.close(descriptor)
    content = read_file(other_path + ".log")
    check_promise(content == b"a1\nb1\na2\n", f"the log is {content!r} after the saved append b1")


run_file_cases(globals())
