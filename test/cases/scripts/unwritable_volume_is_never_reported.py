#!/usr/bin/env python3
"""M1, S3, S4: a volume whose disk fails every write stays `ready`, so saves keep choosing it and `status --check` passes.

With --control the disk has no fault, and the volume must stay `ready`."""
from storage_helpers import *


def check_status():
    with Cluster(mount_count=1, meta_nodes=1, sites=["lon"], round_trip_ms=dict(lon=dict(bucket=2))) as cluster:
        def is_reported():
            write_file(cluster.get_mount("lon") + "/frame", os.urandom(200_000))
            return "lon-volume-1 fails its writes" in cluster.run_cli("status", check=False).stdout

        with attach_faulty_disk(cluster, "lon-volume-1") as set_fault:
            if not IS_CONTROL:
                set_fault("eio")
                check_promise(poll_until(is_reported, 60, 0.2), "`status` does not report the failed writes: " + cluster.run_cli("status", check=False).stdout[-400:])
                os.remove(cluster.get_data_directory("lon-volume-1") + ".eio")
            check_promise(poll_until(lambda: not is_reported(), 60, 0.2), "`status` reports a disk that works")


run_case(check_status)
