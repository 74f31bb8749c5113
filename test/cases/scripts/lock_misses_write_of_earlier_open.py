#!/usr/bin/env python3
"""F3, G15: a lock holder writes through an open from before another mount's save, and its locked descriptor reads the old bytes.

With --control no other mount saves."""
import fcntl
from cluster import *


def check_earlier_open(path, other_path):
    write_file(path, b"00")
    with open(path, "r+b", buffering=0) as earlier:
        if not IS_CONTROL:
            write_file(other_path, b"00")
        with open(path, "r+b", buffering=0) as locked:
            fcntl.lockf(locked, fcntl.LOCK_EX, 1)
            earlier.write(b"1")
            os.pwrite(locked.fileno(), b"%d" % (int(locked.read(1)) + 1), 0)
    check_promise(read_file(other_path) == b"20", f"two increments of the first byte under one lock gave {read_file(other_path)}")


run_file_cases(globals())
