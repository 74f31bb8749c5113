#!/usr/bin/env python3
"""G14: a write with RWF_APPEND through io_uring, on a descriptor without O_APPEND, replaces another mount's saved append.

--control opens the file with O_APPEND.
"""
import contextlib
from io_uring_helpers import *


def check_append(path, other_path):
    write_file(path, b"start\n")
    descriptor = os.open(path, os.O_WRONLY | (os.O_APPEND if IS_CONTROL else 0))
    Ring().run_request(OP_WRITE, descriptor, b"first\n", 6, operation_flags=os.RWF_APPEND)
    write_file(other_path, b"second\n", os.O_APPEND)
    os.close(descriptor)
    check_promise(b"second" in read_file(other_path), f"the file has {read_file(other_path)}")


def write_with_aio(descriptor, data, offset, flags):
    context, buffer = ctypes.c_long(), ctypes.create_string_buffer(data)
    entry = ctypes.create_string_buffer(struct.pack("12xIH2xIQQQ24x", flags, 1, descriptor, ctypes.addressof(buffer), len(data), offset))
    Ring.call_kernel(206, 1, ctypes.byref(context))  # io_setup
    Ring.call_kernel(209, context, 1, struct.pack("Q", ctypes.addressof(entry)))  # io_submit
    Ring.call_kernel(207, context)  # io_destroy, which waits for the write.


def check_aio_append(path, other_path):
    write_file(path, b"start\n")
    with open(path, "r+b") as file:
        write_with_aio(file.fileno(), b"first\n", 0, os.RWF_APPEND)
        write_file(other_path, b"second\n", os.O_APPEND)
    check_promise(read_file(other_path) == b"start\nsecond\nfirst\n", f"the file has {read_file(other_path)}")


def check_plain_write_at_end(path, other_path):
    """Without the flag the last close wins, whole."""
    write_file(path, b"start\n")
    with open(path, "r+b") as file:
        Ring().run_request(OP_WRITE, file.fileno(), b"first\n", 6, offset=6)
        write_file(other_path, b"second\n", os.O_APPEND)
    check_promise(read_file(other_path) == b"start\nfirst\n", f"the file has {read_file(other_path)}")


def check_ambiguous_entries(path, other_path):
    """A completed write at the file position matches the request too. The close may fail, but must erase nothing."""
    earlier_ring = Ring()
    with contextlib.suppress(OSError), open(path, "wb") as file:
        earlier_ring.run_request(OP_WRITE, file.fileno(), b"start\n", 6, offset=2**64 - 1)
        os.fsync(file)
        Ring().run_request(OP_WRITE, file.fileno(), b"first\n", 6, operation_flags=os.RWF_APPEND)
        write_file(other_path, b"second\n", os.O_APPEND)
    check_promise(b"second" in read_file(other_path), f"the file has {read_file(other_path)}")


run_file_cases(globals())
