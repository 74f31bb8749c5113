#!/usr/bin/env python3
"""R15, O14: a site that recovers from the loss of its meta disks forgets its pins, and reports nothing.

A later version of a pinned file is not fetched, so the site cannot read it in a cut. The control restarts the site on its disks."""
from operator_helpers import *
from storage_helpers import is_stored_at


def check_pin():
    with Cluster(mount_count=1) as cluster:
        lon_assets, van_assets = cluster.get_mount("lon") + "/assets", cluster.get_mount("van") + "/assets"
        cluster.apply_policy([dict(match="/assets/**", place_on=["lon", "mum"])])
        write_frames(lon_assets, 1)
        cluster.run_cli("sync", cluster.get_mount("van"))
        cluster.run_cli("prefetch", van_assets, "--pin", "7d")
        cluster.run_dev("kill", "van")
        if not IS_CONTROL:
            erase_disks(cluster, list_node_names(cluster, "van", "meta"))
        start_nodes(cluster, list_node_names(cluster, "van"))
        wait_until_healthy(cluster)
        restart_mount(cluster, "van")
        frames = write_frames(lon_assets, 3)
        cluster.run_cli("sync", van_assets)
        poll_until(lambda: all(is_stored_at(cluster, "van", content) for content in frames.values()), 5, 0.5)  # Time bound.
        cluster.run_dev("partition", "van")
        failures = list_unreadable_files(van_assets, frames)
        check_promise(not failures, f"the cut-off site cannot read its pinned tree: {failures}")


run_case(check_pin)
