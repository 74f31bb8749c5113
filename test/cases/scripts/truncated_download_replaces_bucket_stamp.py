#!/usr/bin/env python3
"""O14: a proxy that truncates downloads makes the only site, on empty disks, replace the intact stamp in its bucket."""
import threading
from operator_helpers import *
from storage_helpers import start_bucket_proxy


def check_truncated_stamp():
    is_truncating, downloads, uploads = threading.Event(), [], []

    def intercept(handler, forward):
        is_affected = is_truncating.is_set() and "/stamps-v1/" in handler.path
        status, headers, body = forward()
        if is_affected:
            (downloads if handler.command == "GET" else uploads).append(handler.body)
        return status, headers, body[:len(body) // 2] if is_affected and not IS_CONTROL else body

    with Cluster(mount_count=1, **ONE_SITE) as cluster:
        start_bucket_proxy(cluster, intercept)
        stamp_path, names = cluster.get_data_directory("bucket") + "/objects/shotfs/stamps-v1/1", list_node_names(cluster, "lon")
        write_frames(cluster.get_mount("lon") + "/shot", 2)
        wait_until(lambda: os.path.exists(stamp_path) and b"streamIds" in read_file(stamp_path), 60)
        cluster.run_dev("kill", "lon")
        erase_disks(cluster, names)
        is_truncating.set()
        start_nodes(cluster, names)
        assert poll_until(lambda: len(downloads) >= 6, 60), "the stamp was not read"
        check_promise(b"streamIds" in read_file(stamp_path), f"{len(uploads)} uploads have replaced the stamp, which no longer identifies the namespace")


run_case(check_truncated_stamp)
