#!/usr/bin/env python3
# Expected to fail.
"""R10: `shotfs fsck` at an excluded site makes that site's volumes download the confined files from the bucket.

With --control fsck runs at an allowed site."""
from storage_helpers import *


def check_fsck():
    with Cluster(mount_count=1) as cluster:
        van, mum, size = cluster.get_mount("van"), cluster.get_mount("mum"), 16 * MEBIBYTE
        cluster.apply_policy([dict(match="/finale/**", confine_to=["van", "bucket"])])
        cluster.run_cli("sync", van)
        os.mkdir(van + "/finale")
        write_file(van + "/finale/edit.mov", os.urandom(size))
        cluster.run_cli("sync", mum)
        initial_bytes = get_inbound_bytes(cluster, "mum")
        cluster.run_cli("fsck", (van if IS_CONTROL else mum) + "/finale", check=False)
        received_bytes = get_inbound_bytes(cluster, "mum") - initial_bytes
        check_promise(received_bytes < size // 2, f"mum received {received_bytes} bytes during the fsck of {size} confined bytes")


run_case(check_fsck)
