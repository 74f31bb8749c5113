#!/usr/bin/env python3
"""O8. van retires lon while lon reaches no other site, and the bucket is down for a few seconds. The fence is never written, not even
when the command is repeated. So lon, which reaches the bucket again, passes `sync` and serves a frame that van has replaced.

With --control the bucket stays up."""
from operator_helpers import *
from event_helpers import wait_for_partition


def check_sync():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2) as cluster:
        lon, van = cluster.get_mount("lon"), cluster.get_mount("van")
        write_file(lon + "/frame", b"old")
        wait_until_healthy(cluster)
        for peer in ("van", "mum"):
            cluster.run_dev("partition", "lon", peer)
        wait_for_partition(cluster, "lon", "van")
        wait_for_partition(cluster, "lon", "mum")
        if not IS_CONTROL:
            cluster.run_dev("kill", "bucket")
        result = cluster.run_cli("site", "retire", "lon", "--heir", "van")
        print("site retire:", result.stdout, result.stderr)
        time.sleep(3)
        cluster.run_dev("start", "bucket")
        write_file(van + "/frame", b"new")
        cluster.run_cli("site", "retire", "lon", "--heir", "van", check=False)
        check_promise(poll_until(lambda: cluster.run_cli("sync", lon, check=False).returncode or read_file(lon + "/frame") == b"new", 12, 1),
                      "12 s after the bucket returned, sync exited with 0 at the retired site, which then read the old frame")


run_case(check_sync)
