#!/usr/bin/env python3
# Expected to fail.
"""G15, G2, F2: while a file's creator has it open, unlock and last close of a process that wrote through mmap save nothing."""
import os
from cluster import *
from saves_helpers import *

INCREMENT_SOURCE = """
    descriptor = os.open(path, os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    with mmap.mmap(descriptor, 8) as mapping:
        mapping[:] = b"%08d" % (int(mapping[:]) + 1)
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    os.close(descriptor)
    wait_for_parent()
"""


def check_mapped_increments():
    with Cluster() as cluster:
        path, other_path = get_paths(cluster, "counter")
        with open_descriptor(path, os.O_RDWR | os.O_CREAT | (0 if IS_CONTROL else os.O_TRUNC)) as creator:
            os.write(creator, b"00000000")
            os.fsync(creator)
            worker_paths = [path, other_path] * 3
            for worker_path in worker_paths:
                finish_child(start_child(INCREMENT_SOURCE, worker_path))
        value = int(read_file(other_path))
        check_promise(value == len(worker_paths), f"{len(worker_paths)} processes each locked, incremented, unlocked and closed, but the counter is {value}")


run_case(check_mapped_increments)
