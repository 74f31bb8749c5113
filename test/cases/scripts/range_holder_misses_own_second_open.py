#!/usr/bin/env python3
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


def check_unsaved_write(path, other_path):
    """The second open stays open, and follows another mount's save of another range."""
    write_file(path, b"00000000")
    first = os.open(path, os.O_RDWR)
    set_lock(first, 0)
    other = os.open(path if IS_CONTROL else other_path, os.O_RDWR)
    set_lock(other, 4)
    os.pwrite(other, b"0007", 4)
    os.close(other)
    second = os.open(path, os.O_RDWR)
    contents = [os.pread(second, 8, 0)]
    os.pwrite(second, b"0001", 0)
    contents.append(os.pread(first, 4, 0))
    os.pwrite(first, b"0002", 0)
    os.close(first)
    os.close(second)
    contents.append(read_file(other_path))
    check_promise(contents == [b"00000007", b"0001", b"00020007"], f"the second open, the locked descriptor and the other mount read {contents}")


def check_earlier_open(path, other_path):
    """The holder writes through an open that precedes its lock, while the locked descriptor has unsaved bytes."""
    write_file(path, b"00000000")
    earlier = os.open(path, os.O_RDWR)
    if not IS_CONTROL:
        write_file(other_path, b"00000000")
    locked = os.open(path, os.O_RDWR)
    set_lock(locked, 0)
    os.pwrite(locked, b"11", 0)
    os.pwrite(earlier, b"22", 2)
    os.close(earlier)
    content = os.pread(locked, 8, 0)
    os.close(locked)
    check_promise(content == read_file(other_path) == b"11220000", f"the locked descriptor read {content}, and the other mount {read_file(other_path)}")


run_file_cases(globals())
