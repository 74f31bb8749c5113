#!/usr/bin/env python3
"""G17: renames that are queued in the kernel when their own site is killed take over 30 s to fail,
because a timeout counts from the start of a request, not of the system call.

With --control the site is not killed."""
from concurrent.futures import ThreadPoolExecutor
from cluster import *
from meta_helpers import *

RENAME_COUNT = 60


def check_queued_renames():
    with Cluster(mount_count=1) as cluster:
        lon, van = cluster.get_mount("lon"), cluster.get_mount("van")
        os.mkdir(lon + "/done")
        for index in range(RENAME_COUNT):
            os.makedirs(f"{lon}/queued/{index}")
        sync_sites(cluster, "van")
        with ThreadPoolExecutor(RENAME_COUNT) as pool:  # Each holds the kernel's rename mutex for a round trip to lon.
            calls = [pool.submit(call_timed, os.rename, f"{van}/queued/{index}", f"{van}/done/{index}") for index in range(RENAME_COUNT)]
            time.sleep(4)
            if not IS_CONTROL:
                for index in (1, 2, 3):
                    cluster.run_dev("kill", f"van-meta-{index}")
            poll_until(lambda: all(call.done() for call in calls), 40)
            pending_count = sum(not call.done() for call in calls)
            cluster.run_dev("kill", "van-mount-1")
        duration = max(call.result()[1] for call in calls)
        check_promise(duration < 30, f"the slowest rename took {duration:.1f} s, and {pending_count} were pending 40 s after the kill")
        return f"the slowest rename took {duration:.1f} s"


run_case(check_queued_renames)
