#!/usr/bin/env python3
# Expected to fail.
"""G15, F2: after one lock holder is killed, every locked update of another process on that mount succeeds and is lost."""
import fcntl, os
from cluster import *
from saves_helpers import *

UPDATE_COUNT = 5


def increment_counter(descriptor):
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    try:
        os.pwrite(descriptor, b"%08d" % (int(os.pread(descriptor, 8, 0)) + 1), 0)
    finally:
        fcntl.flock(descriptor, fcntl.LOCK_UN)


def check_locked_updates():
    with Cluster() as cluster:
        path, other_path = get_paths(cluster, "counter")
        write_file(path, b"00000000 idle")
        with open_descriptor(path, os.O_RDWR) as survivor, open_descriptor(other_path, os.O_RDWR) as remote:
            peer = start_child("""
                descriptor = os.open(path, os.O_RDWR)
                fcntl.flock(descriptor, fcntl.LOCK_EX)
                os.pwrite(descriptor, b"busy", 9)
                wait_for_parent()
            """, path)
            finish_child(peer, kill=not IS_CONTROL)
            success_count = 0
            for descriptor in [survivor, remote] * UPDATE_COUNT:
                try:
                    increment_counter(descriptor)
                    success_count += 1
                except OSError:
                    pass
            value = int(read_file(other_path)[:8])
        check_promise(value >= success_count, f"{success_count} increments (flock, write, unlock) succeeded, but the counter is {value}")


run_case(check_locked_updates)
