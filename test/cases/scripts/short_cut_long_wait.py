#!/usr/bin/env python3
# Expected to fail.
"""G8: after a cut that heals before it is detected, a call waits for the whole backlog instead of at most 10 s."""
import os, time
from concurrent.futures import ThreadPoolExecutor
from cluster import *


def check_short_cut():
    topology = dict(sites=["lon", "mum"], bandwidth="8Mbit/s", round_trip_ms=dict(lon=dict(mum=80, bucket=80), mum=dict(bucket=80)))
    with Cluster(mount_count=1, **topology) as cluster:
        lon, mum = cluster.get_mount("lon"), cluster.get_mount("mum")
        for index in range(8):
            os.mkdir(f"{lon}/d{index}")
        cluster.run_cli("sync", mum)
        cluster.run_dev("partition", "mum")
        start_time = time.monotonic()

        def write_records(index):
            for _ in range(60):
                if time.monotonic() < start_time + 4:
                    os.setxattr(f"{lon}/d{index}", "user.data", os.urandom(40_000))

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(write_records, range(8)))
        time.sleep(max(0, start_time + (12 if IS_CONTROL else 4) - time.monotonic()))
        cluster.run_dev("heal")
        call_time = time.monotonic()
        try:
            os.mkdir(f"{mum}/d0/new")
        except OSError:
            pass
        duration = time.monotonic() - call_time
        check_promise(duration < 10, f"mkdir waited {duration:.1f} s")
        return f"mkdir ended after {duration:.1f} s"


run_case(check_short_cut)
