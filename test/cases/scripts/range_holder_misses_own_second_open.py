#!/usr/bin/env python3
# Expected to fail.
"""G15, F19: two descriptors of one mount hold range locks on different drafts. A holder's second open joins the other's draft, and its first descriptor misses that write.

--control omits the other mount's save between the two opens, so they share one draft.
"""
import fcntl, struct
from cluster import *


def set_lock(descriptor, offset):
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, offset, 4, 0))


def check_counter(path, other_path):
    write_file(path, b"00000000")
    first = os.open(path, os.O_RDWR)
    if not IS_CONTROL:
        write_file(other_path, b"00000000")
    second = os.open(path, os.O_RDWR)
    set_lock(first, 0)
    set_lock(second, 4)
    write_file(path, b"0001", flags=0)
    os.pwrite(first, b"%04d" % (int(os.pread(first, 4, 0)) + 1), 0)
    os.close(first)
    os.close(second)
    check_promise(read_file(other_path) == b"00020000", f"two increments under one lock gave {read_file(other_path)}")


run_file_cases(globals())
