#!/usr/bin/env python3
"""F18: a modification time that is set after the last store to a shared mapping is replaced by the time of the close.

--control writes with pwrite.
"""
import mmap
from cluster import *

EXPECTED_TIME = 1000


def check_time(path, other_path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, 5)
    with mmap.mmap(descriptor, 5) as mapping:
        if IS_CONTROL:
            os.pwrite(descriptor, b"frame", 0)
        else:
            mapping[:] = b"frame"
        os.utime(descriptor, (EXPECTED_TIME, EXPECTED_TIME))
    os.close(descriptor)
    modify_time = os.stat(other_path).st_mtime
    check_promise(modify_time == EXPECTED_TIME, f"st_mtime is {modify_time}, expected {EXPECTED_TIME}")


run_file_cases(globals())
