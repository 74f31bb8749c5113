#!/usr/bin/env python3
"""C1, O8: van retires lon during a cut of their link, and saves a frame again. lon reaches the bucket, which has its fence,
but its `sync` exits with 0 and it serves the old frame.

With --control the link is healed before the sync."""
from operator_helpers import *
from meta_helpers import *


def check_sync():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, **TWO_SITES) as cluster:
        lon, van = cluster.get_mount("lon"), cluster.get_mount("van")
        write_file(lon + "/frame", b"old")
        wait_until_healthy(cluster)
        cluster.run_dev("partition", "lon", "van")
        wait_until(lambda: cluster.run_cli("site", "retire", "lon", "--heir", "van", check=False).returncode == 0, 60, 1)
        write_file(van + "/frame", b"new")
        if IS_CONTROL:
            cluster.run_dev("heal")
        time.sleep(12)
        check_promise(cluster.run_cli("sync", lon, check=False).returncode or read_file(lon + "/frame") == b"new", "sync exited with 0 at the retired site, which then read the old frame")


run_case(check_sync)
