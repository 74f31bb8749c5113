#!/usr/bin/env python3
"""R4: a save whose off-site location stalls sends the chunk to another. If the first stores it too, that copy is not
listed, and so is not dropped. It takes space until the writer's mount stops.

With --control the bucket answers at once."""
from storage_helpers import *


def check_surplus_copy():
    topology = dict(sites=["lon", "mum"], round_trip_ms=dict(lon=dict(mum=200, bucket=10), mum=dict(bucket=200)))
    with Cluster(mount_count=1, volume_nodes=1, **topology) as cluster:
        lon, content, is_slow = cluster.get_mount("lon"), os.urandom(200_000), threading.Event()

        def intercept(handler, forward):
            if handler.command == "PUT" and "/chunks-v2/" in handler.path and not IS_CONTROL:
                is_slow.set()
            response = forward()
            time.sleep(4 if is_slow.is_set() else 0)
            return response

        start_bucket_proxy(cluster, intercept)
        write_file(lon + "/frame.exr", content)
        is_slow.clear()
        cluster.apply_policy([dict(match="/**", place_on="mum")])
        cluster.run_cli("wait", lon, "--timeout", "60s")
        is_deleted = poll_until(lambda: not list_files_containing(cluster.get_data_directory("bucket"), content[:32]), 40, 1)
        check_promise(is_deleted, f"40 s after wait, the bucket still stores a file that is listed at {list_locations(cluster, lon + '/frame.exr')}")


run_case(check_surplus_copy)
