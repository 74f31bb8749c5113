#!/usr/bin/env python3
# Expected to fail.
"""F2: a killed fork that wrote only to another file makes its parent's close of a mapped file fail. With --control the fork writes nothing.

The other file is in the mount, because the kernel counts no dirty pages of tmpfs."""
import mmap, signal
from cluster import *


def check_close(path, other_path):
    write_file(path, b"old")
    descriptor = os.open(path, os.O_RDWR)
    with mmap.mmap(descriptor, 0) as mapping:
        mapping[:] = b"new"
        if not (pid := os.fork()):
            if not IS_CONTROL:
                write_file(path + ".other", b"old")
                with open(path + ".other", "r+b") as file, mmap.mmap(file.fileno(), 0) as other_mapping:
                    other_mapping[:] = b"new"
            os.kill(os.getpid(), signal.SIGKILL)
        os.waitpid(pid, 0)
    try:
        os.close(descriptor)
    except OSError as error:
        raise Violation(f"no writer of the file was killed, but its close gave: {error.strerror}")
    check_promise(read_file(other_path) == b"new", "the parent's stores were not saved")


run_file_cases(globals())
