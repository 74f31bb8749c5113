#!/usr/bin/env python3
"""B10, F2: an unlock succeeds although its writes were dropped after another descriptor's write error, once a third has saved the file.

--control omits the write error.
"""
import contextlib, fcntl, struct
from cluster import *


def lock_byte(descriptor, offset, lock_type=fcntl.F_WRLCK):
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", lock_type, os.SEEK_SET, offset, 1, 0))


def check_unlock(path, other_path):
    write_file(path, b"ooo")
    holder, failing, third = (os.open(path, os.O_RDWR) for _ in range(3))
    lock_byte(holder, 0)
    os.pwrite(holder, b"n", 0)
    lock_byte(failing, 1)
    with contextlib.suppress(OSError):
        os.pwrite(failing, b"n", 1 if IS_CONTROL else 1 << 41)
    with contextlib.suppress(OSError):
        lock_byte(failing, 1, fcntl.F_UNLCK)
    lock_byte(third, 2)
    os.pwrite(third, b"n", 2)
    lock_byte(third, 2, fcntl.F_UNLCK)
    try:
        lock_byte(holder, 0, fcntl.F_UNLCK)
    except OSError:
        return
    finally:
        content = read_file(other_path)
        for descriptor in (holder, failing, third):
            with contextlib.suppress(OSError):
                os.close(descriptor)
    check_promise(content[:1] == b"n", f"the unlock succeeded, and the file has {content}")


run_file_cases(globals())
