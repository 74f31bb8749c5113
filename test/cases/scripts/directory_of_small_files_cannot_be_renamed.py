#!/usr/bin/env python3
# Expected to fail.
"""F26, R5: a directory of 1,024 inline files of 64 KiB cannot be renamed if a `durability` rule can match below it.

rename(2) fails with EFBIG, on which mv does not fall back to a copy. The control has files of 32 KiB.
"""
import os, time
from concurrent.futures import ThreadPoolExecutor
from cluster import *
from meta_helpers import *

SITES = ["lon", "van", "mum"]
FILE_COUNT = 1024
FILE_SIZE = 32768 if IS_CONTROL else 65536
FILES_PER_SECOND = 30  # A third of that is below a site's inline budget.


def check_rename():
    with Cluster(mount_count=1) as cluster:
        lon = cluster.get_mount("lon")
        cluster.apply_policy([dict(match="/shows/**/cache/**", durability="site")])
        os.makedirs(lon + "/shows/tiles.tmp")
        sync_sites(cluster, *SITES)
        start_time = time.monotonic()

        def write_tile(index):
            time.sleep(max(0, start_time + index / FILES_PER_SECOND - time.monotonic()))
            write_file(f"{cluster.get_mount(SITES[index % len(SITES)])}/shows/tiles.tmp/{index:04}", b"x" * FILE_SIZE)

        with ThreadPoolExecutor(10) as pool:
            list(pool.map(write_tile, range(FILE_COUNT)))
        error, _ = call_timed(os.rename, lon + "/shows/tiles.tmp", lon + "/shows/tiles")
        check_promise(not error, f"rename of a directory with {FILE_COUNT} files of {FILE_SIZE} bytes: {describe_error(error)}")


run_case(check_rename)
