#!/usr/bin/env python3
# Expected to fail.
"""F6, G11: a killed fork's half-finished stores are saved, if its parent had initialized the mapping before the fork.

The pages are then dirty already, so the kernel accounts none to the fork. --control initializes nothing."""
import contextlib, mmap, signal
from cluster import *

SIZE = 1 << 16


def check_killed_fork(path, other_path):
    write_file(path, b"o" * SIZE)
    with contextlib.suppress(OSError), open(path, "r+b") as file, mmap.mmap(file.fileno(), SIZE) as mapping:
        if not IS_CONTROL:
            mapping[:] = bytes(SIZE)
        child_pid = os.fork()
        if child_pid == 0:
            mapping[:SIZE // 2] = b"n" * (SIZE // 2)
            os.kill(os.getpid(), signal.SIGKILL)
        os.waitpid(child_pid, 0)
    check_promise(not poll_until(lambda: b"n" in read_file(other_path), 2), "a killed writer's half version is current")


run_file_cases(globals())
