#!/usr/bin/env python3
# Expected to fail.
"""G4, O14: a cut-off site whose machines return to a snapshot, without --restored, serves a frame that it had already replaced."""
from operator_helpers import *


def check_rolled_back_site():
    with Cluster(mount_count=1, **TWO_SITES) as cluster:
        shot, names = cluster.get_mount("van") + "/shot", list_node_names(cluster, "van")
        old_frames = write_frames(shot, 1)
        cluster.run_dev("pause", "van")
        for name in names:
            copy_directory(cluster.get_data_directory(name), f"{cluster.work_directory}/backup-{name}")
            copy_directory(f"{cluster.directory}/state/{name}", f"{cluster.work_directory}/state-{name}")
        cluster.run_dev("resume", "van")
        write_frames(shot, 1)
        cluster.run_dev("kill", "van")
        cluster.run_dev("partition", "van")
        for name in names:
            copy_directory(f"{cluster.work_directory}/backup-{name}", cluster.get_data_directory(name))
            copy_directory(f"{cluster.work_directory}/state-{name}", f"{cluster.directory}/state/{name}")
        start_nodes(cluster, names, *(["--restored"] if IS_CONTROL else []))
        if not poll_until(lambda: get_node_states(cluster)["van-meta-1"] == "ready", 15, 1):
            return "van does not serve"
        restart_mount(cluster, "van")
        check_promise(list_unreadable_files(shot, old_frames), "van served the frame from before its own acknowledged re-render")


run_case(check_rolled_back_site)
