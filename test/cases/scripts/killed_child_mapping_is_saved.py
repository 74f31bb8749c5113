#!/usr/bin/env python3
# Expected to fail.
"""F6, G11: the stores of a killed child to an inherited mapping are saved by its parent's close."""
import mmap, os, signal
from cluster import *


def check_killed_mapping(path, other_path):
    write_file(path, b"o" * 8192)
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 8192)
    child_pid = os.fork()
    if child_pid == 0:
        mapping[:4096] = b"n" * 4096
        if not IS_CONTROL:
            os.kill(os.getpid(), signal.SIGKILL)
        mapping[4096:] = b"n" * 4096
        os._exit(0)
    os.waitpid(child_pid, 0)
    try:
        mapping.close()
        os.close(descriptor)
    except OSError:
        pass
    check_promise(not wait_until(lambda: len(set(read_file(other_path))) > 1, 2), "a killed writer's half version is current")


run_file_cases(globals())
