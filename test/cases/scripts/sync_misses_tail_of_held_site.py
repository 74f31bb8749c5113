#!/usr/bin/env python3
"""N15, O14: lon re-renders a frame while van is cut off, and then its machines return to a snapshot. Neither site reaches the bucket.
van holds lon's stream, but `sync` passes at both sites, which then read the old frame.

With --control the bucket stays up."""
from operator_helpers import *
from meta_helpers import *
from event_helpers import wait_for_partition, wait_for_reconnection


def check_sync():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, **TWO_SITES) as cluster:
        names = list_node_names(cluster, "lon")
        paths = {site: cluster.get_mount(site) + "/frame" for site in ("van", "lon")}
        write_file(paths["lon"], b"old")
        wait_until_healthy(cluster)
        cluster.run_dev("partition", "lon", "van")
        wait_for_partition(cluster, "lon", "van")
        cluster.run_dev("pause", "lon")
        copy_data_directories(cluster, names)
        for name in names:
            copy_directory(f"{cluster.directory}/state/{name}", f"{cluster.work_directory}/state-{name}")
        cluster.run_dev("resume", "lon")
        write_file(paths["lon"], b"new")
        for name in names:
            cluster.run_dev("kill", name)
        restore_data_directories(cluster, names)
        for name in names:
            copy_directory(f"{cluster.work_directory}/state-{name}", f"{cluster.directory}/state/{name}")
        if not IS_CONTROL:
            cluster.run_dev("kill", "bucket")
        cluster.run_dev("heal")
        start_nodes(cluster, names)
        wait_for_reconnection(cluster)

        def is_synced(site):
            return cluster.run_cli("sync", paths[site], check=False).returncode == 0

        stale_sites = [site for site, path in paths.items() if is_synced(site) and read_file(path) != b"new"]
        check_promise(not stale_sites, f"sync exited with 0 at {stale_sites}, which then read the old frame")
        cluster.run_dev("start", "bucket")
        for site, path in paths.items():
            wait_until(lambda: is_synced(site), 90, 0.5)
            check_promise(read_file(path) == b"new", f"after the bucket's return, sync exited with 0 at {site}, which then read the old frame")


run_case(check_sync)
