#!/usr/bin/env python3
# Expected to fail.
"""F19: a range lock that was released by close during an outage stays in force if its process later locks another range.

The new lock cancels the mount's repetition of the failed unlock. The control takes the new lock 8 s after the outage.
"""
import fcntl, os, time
from concurrent.futures import ThreadPoolExecutor
from cluster import *
from meta_helpers import *

FILE_COUNT = 10
OLD_OFFSET, NEW_OFFSET = 0, 100


def lock_range(descriptor, offset):
    return call_timed(fcntl.lockf, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 10, offset)[0] is None


def check_released_locks():
    with Cluster(mount_count=1) as cluster:
        lon, van = cluster.get_mount("lon"), cluster.get_mount("van")

        def open_files(mount):
            return [os.open(f"{mount}/{index}", os.O_RDWR) for index in range(FILE_COUNT)]

        for index in range(FILE_COUNT):
            write_file(f"{lon}/{index}", b"x" * 200)
        sync_sites(cluster, "van")
        descriptors = open_files(van)
        assert all(lock_range(descriptor, OLD_OFFSET) for descriptor in descriptors)
        cluster.run_dev("partition", "van")
        time.sleep(9)
        for descriptor in descriptors:
            call_timed(os.close, descriptor)
            time.sleep(2 / FILE_COUNT)
        descriptors = open_files(van)
        cluster.run_dev("heal")
        time.sleep(8 if IS_CONTROL else 0)
        with ThreadPoolExecutor(FILE_COUNT) as pool:
            assert all(pool.map(lambda descriptor: wait_until(lambda: lock_range(descriptor, NEW_OFFSET), 30), descriptors))
        time.sleep(10)
        other_descriptors = open_files(lon)
        locked_count = sum(not lock_range(descriptor, OLD_OFFSET) for descriptor in other_descriptors)
        for descriptor in descriptors + other_descriptors:
            os.close(descriptor)
        check_promise(locked_count == 0, f"in {locked_count} of {FILE_COUNT} files the range that close released is still locked 10 s after the outage")


run_case(check_released_locks)
