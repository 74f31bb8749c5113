#!/usr/bin/env python3
"""U1: after an upgrade from 0.1.0 at which one site had yet to delete a show from the bucket, another never adopts the bucket."""
from operator_helpers import *


def check_bucket_adoption():
    with Cluster(mount_count=1, binary=RELEASE_BINARY, **TWO_SITES) as cluster:
        cluster.apply_policy([dict(match="/**", keep_versions=0, place_on="bucket")])
        root = cluster.get_mount("van")
        write_frames(root + "/old_show", 30, 100_000)
        write_frames(root + "/new_show", 5, 100_000)
        cluster.run_cli("wait", root)
        stop_nodes(cluster, list_node_names(cluster, "van", "volume"))
        if not IS_CONTROL:
            shutil.rmtree(root + "/old_show")
        time.sleep(25)  # lon processes and trims its deletion queue. van deletes nothing without its volumes.
        upgrade_together(cluster)
        time.sleep(20)  # A refusal becomes a problem after 15 s.
        check_promise(poll_until(lambda: not get_status(cluster)["problems"], 45, 1), f"65 s after the upgrade: {get_status(cluster)['problems']}")


run_case(check_bucket_adoption)
