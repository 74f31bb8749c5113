#!/usr/bin/env python3
# Expected to fail.
"""G14: a write with RWF_APPEND through io_uring, on a descriptor without O_APPEND, replaces another mount's saved append.

--control opens the file with O_APPEND.
"""
from io_uring_helpers import *


def check_append(path, other_path):
    write_file(path, b"start\n")
    descriptor = os.open(path, os.O_WRONLY | (os.O_APPEND if IS_CONTROL else 0))
    Ring().run_request(OP_WRITE, descriptor, b"first\n", 6, operation_flags=os.RWF_APPEND)
    write_file(other_path, b"second\n", os.O_APPEND)
    os.close(descriptor)
    check_promise(b"second" in read_file(other_path), f"the file has {read_file(other_path)}")


run_file_cases(globals())
