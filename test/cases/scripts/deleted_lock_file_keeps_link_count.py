#!/usr/bin/env python3
# Expected to fail.
"""F19, G15, G5: after a lock, fstat gives st_nlink 1 for a file that another mount has deleted, so a lock file gets two holders."""
import contextlib, fcntl, os, threading, time
from cluster import *
from saves_helpers import *


def acquire_lock_file(path, flags=0):
    """The usual protocol for a lock file that its holder unlinks: repeat if the locked file has no name."""
    while True:
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | flags)
            if os.fstat(descriptor).st_nlink > 0:
                return os.dup(descriptor)
        finally:
            os.close(descriptor)


def check_mutual_exclusion():
    with Cluster() as cluster:
        path, other_path = get_paths(cluster, "publish.lock")
        holders, first = [], acquire_lock_file(path)
        waiter = threading.Thread(target=lambda: holders.append(acquire_lock_file(path if IS_CONTROL else other_path)))
        waiter.start()
        time.sleep(2)
        os.unlink(path)
        os.close(first)
        waiter.join()
        with contextlib.suppress(BlockingIOError):
            holders.append(acquire_lock_file(path, fcntl.LOCK_NB))
        for descriptor in holders:
            os.close(descriptor)
        check_promise(len(holders) == 1, f"{len(holders)} callers hold the lock file at once")


run_case(check_mutual_exclusion)
