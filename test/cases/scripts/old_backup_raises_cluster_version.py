#!/usr/bin/env python3
"""O14: the only site returns to a snapshot of 0.1.0 while its bucket is down, raises the cluster version, and becomes another namespace.

--restored then no longer brings back the later saves."""
from operator_helpers import *


def check_raise_of_old_backup():
    with Cluster(mount_count=1, binary=RELEASE_BINARY, volume_nodes=2, **ONE_SITE) as cluster:
        shot, names = cluster.get_mount("lon") + "/shot", list_node_names(cluster, "lon")
        frames = write_frames(shot, 2, prefix="earlier")
        back_up_and_upgrade(cluster)
        frames |= write_frames(shot, 2)
        cluster.run_dev("kill", "lon")
        restore_data_directories(cluster, names)
        if not IS_CONTROL:
            cluster.run_dev("partition", "lon", "bucket")
            start_nodes(cluster, names)
            poll_until(lambda: (get_status(cluster)["cluster_version"] or 0) >= 4, 9, 0.5)
            cluster.run_dev("kill", "lon")
            cluster.run_dev("heal")
        start_nodes(cluster, names, "--restored")
        is_ready = poll_until(lambda: get_site_status(cluster, "lon")["state"] == "ready", 60, 0.5)
        check_promise(is_ready, f"lon does not serve 60 s after --restored: {get_status(cluster)['problems']}")
        restart_mount(cluster, "lon")
        failures = list_unreadable_files(shot, frames)
        check_promise(not failures, f"saved frames are unreadable: {failures}")


run_case(check_raise_of_old_backup)
