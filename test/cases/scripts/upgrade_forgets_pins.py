#!/usr/bin/env python3
# Variant: 3
"""R15, O14: a site that loses its meta disks soon after an upgrade forgets the pins of the earlier release.

The argument 3 starts from cluster version 3 instead of 0.1.0."""
from operator_helpers import *


def check_pin_after_upgrade():
    binary = os.environ["SHOTFS_VERSION3_RELEASE"] if "3" in sys.argv else RELEASE_BINARY
    with Cluster(mount_count=1, binary=binary, meta_nodes=1, volume_nodes=2, **TWO_SITES) as cluster:
        lon_assets, van_assets = cluster.get_mount("lon") + "/assets", cluster.get_mount("van") + "/assets"
        cluster.apply_policy([dict(match="/assets/**", durability="site")])  # Only the pin brings these files to van.
        write_frames(lon_assets, 1)
        cluster.run_cli("sync", cluster.get_mount("van"))
        cluster.run_cli("prefetch", van_assets, "--pin", "7d")
        back_up_and_upgrade(cluster)
        time.sleep(4)
        cluster.run_cli("sync", cluster.get_mount("lon"))
        cluster.run_dev("kill", "van")
        if not IS_CONTROL:
            erase_disks(cluster, list_node_names(cluster, "van", "meta"))
        start_nodes(cluster, list_node_names(cluster, "van"))
        wait_until_healthy(cluster)
        restart_mount(cluster, "van")
        frames = write_frames(lon_assets, 1, size=2_000_000, prefix="later")
        is_fetched = poll_until(lambda: (get_site_status(cluster, "van")["cached_bytes"] or 0) >= 2_000_000, 30, 0.5)
        check_promise(is_fetched, "van has not fetched a new file of its pinned tree after 30 s")
        assert not list_unreadable_files(van_assets, frames)


run_case(check_pin_after_upgrade)
