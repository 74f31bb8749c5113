#!/usr/bin/env python3
"""G16, O9: a corrupt stamp object is never replaced. After its next restart, the only site cannot use the bucket, and so cannot save."""
from operator_helpers import *


def check_corrupt_stamp():
    with Cluster(mount_count=1, **ONE_SITE) as cluster:
        shot, stamp_path = cluster.get_mount("lon") + "/shot", cluster.get_data_directory("bucket") + "/objects/shotfs/stamps-v1/1"
        frames = write_frames(shot, 3, prefix="earlier")
        wait_until(lambda: os.path.exists(stamp_path), 60)
        cluster.run_dev("kill", "lon")
        if not IS_CONTROL:
            write_file(stamp_path, b"\0" * os.path.getsize(stamp_path))
        start_nodes(cluster, list_node_names(cluster, "lon"))
        check_promise(poll_until(lambda: b"appliedVector" in read_file(stamp_path), 60, 0.5), f"the stamp is not replaced: {get_status(cluster)['problems']}")
        restart_mount(cluster, "lon")
        frames |= write_frames(shot, 3)
        failures = list_unreadable_files(shot, frames)
        check_promise(not failures, f"saved frames are unreadable: {failures}")


run_case(check_corrupt_stamp)
