#!/usr/bin/env python3
# Expected to fail.
"""G12: after an outage, O_EXCL creates of one name succeed at two sites.

Each task at van repeats its O_EXCL create while van is cut off, and holds the file once that succeeds. The mount's
background cancellation of the failed attempt can remove the reservation of the successful one. The control makes
the first attempt after the outage.
"""
import os, threading, time
from concurrent.futures import ThreadPoolExecutor
from cluster import *
from meta_helpers import *

NAME_COUNT = 60
FLAGS = os.O_WRONLY | os.O_CREAT | os.O_EXCL


def check_exclusive_creates():
    with Cluster(mount_count=1) as cluster:
        lon, van = cluster.get_mount("lon"), cluster.get_mount("van")
        for index in range(NAME_COUNT):
            os.mkdir(f"{lon}/{index}")
        sync_sites(cluster, "van")
        cluster.run_dev("partition", "van")
        time.sleep(9)
        is_healed = threading.Event()

        def create_at_van(index):
            time.sleep(2 * index / NAME_COUNT)
            if not IS_CONTROL:
                assert call_timed(os.open, f"{van}/{index}/claim", FLAGS)[0], "expected EIO while van is cut off"
            is_healed.wait(60)
            for _ in range(600):
                try:
                    return os.open(f"{van}/{index}/claim", FLAGS)
                except OSError:
                    time.sleep(0.05)
            raise TimeoutError("O_EXCL still fails 30 s after the outage")

        with ThreadPoolExecutor(NAME_COUNT) as pool:
            results = pool.map(create_at_van, range(NAME_COUNT))
            time.sleep(4)
            cluster.run_dev("heal")
            is_healed.set()
            descriptors = list(results)
        time.sleep(1)
        duplicates = [index for index in range(NAME_COUNT) if not call_timed(write_file, f"{lon}/{index}/claim", b"lon", os.O_EXCL)[0]]
        for descriptor in descriptors:
            call_timed(os.close, descriptor)
        check_promise(not duplicates, f"O_EXCL succeeded at lon for {len(duplicates)} of {NAME_COUNT} names that van had created with O_EXCL and still had open")


run_case(check_exclusive_creates)
