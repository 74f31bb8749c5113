#!/usr/bin/env python3
"""G4, O14: a cut-off site whose data disks all return to a snapshot, without --restored, serves a frame that it had already replaced."""
from operator_helpers import *


def check_rolled_back_disks():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, **TWO_SITES) as cluster:
        shot, names = cluster.get_mount("van") + "/shot", list_node_names(cluster, "van")
        stamp_path = cluster.get_data_directory("van-volume-1") + "/chunks/stamp-v1"
        old_frames = write_frames(shot, 1)
        wait_until(lambda: os.path.exists(stamp_path) and b"streamIds" in read_file(stamp_path), 60)
        cluster.run_dev("pause", "van")
        copy_data_directories(cluster, names)
        cluster.run_dev("resume", "van")
        for _ in range(3):  # A stamp lags, so only the third is certain to show a record after the snapshot.
            stamp = read_file(stamp_path)
            frames = write_frames(shot, 1)
            wait_until(lambda: read_file(stamp_path) != stamp, 60)
        cluster.run_dev("kill", "van")
        cluster.run_dev("partition", "van")
        if not IS_CONTROL:
            restore_data_directories(cluster, names)
        start_nodes(cluster, names)
        if poll_until(lambda: get_node_states(cluster)["van-meta-1"] == "ready", 8, 0.5):
            restart_mount(cluster, "van")
            check_promise(list_unreadable_files(shot, old_frames), "van served the frame from before its own acknowledged re-render")
        cluster.run_dev("heal")
        assert poll_until(lambda: get_site_status(cluster, "van")["state"] == "ready", 60, 0.5), "van has not recovered"
        restart_mount(cluster, "van")
        check_promise(not list_unreadable_files(shot, frames), "van lacks the re-render after its recovery")


run_case(check_rolled_back_disks)
