#!/usr/bin/env python3
# Variant: --bucket-down
"""B10, G2, O14: lon saves while van is down, and then its machines return to a snapshot. It starts without --restored, with van up
and the bucket unreachable. It must not fork its stream: those saves must succeed and survive, as must any that it acknowledges afterwards.

With --bucket-down van cannot reach the bucket either. With --control the bucket stays reachable."""
from operator_helpers import *
from meta_helpers import *


def check_rollback():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, **TWO_SITES) as cluster:
        shot, names = cluster.get_mount("lon") + "/shot", list_node_names(cluster, "lon")
        frames = write_frames(shot, 1, prefix="before")
        write_frames(shot, 1)
        wait_until_healthy(cluster)
        cluster.run_dev("kill", "van")
        cluster.run_dev("pause", "lon")
        copy_data_directories(cluster, names)
        for name in names:
            copy_directory(f"{cluster.directory}/state/{name}", f"{cluster.work_directory}/state-{name}")
        cluster.run_dev("resume", "lon")
        for index in range(3):
            name, content = f"frame.{index:04}.exr", os.urandom(300_000)
            error, _ = call_timed(write_file, f"{shot}/{name}", content)
            check_promise(not error, f"the save of {name} without van gave '{describe_error(error)}'")
            frames[name] = content
        cluster.run_dev("kill", "lon")
        restore_data_directories(cluster, names)
        for name in names:
            copy_directory(f"{cluster.work_directory}/state-{name}", f"{cluster.directory}/state/{name}")
        if "--bucket-down" in sys.argv:
            cluster.run_dev("partition", "van", "bucket")
        cluster.run_dev("start", "van", check="--bucket-down" not in sys.argv)
        if not IS_CONTROL:
            cluster.run_dev("partition", "lon", "bucket")
        cluster.run_dev("start", "lon", check=False)
        if poll_until(lambda: os.path.ismount(cluster.get_mount("lon")) and not call_timed(write_file, shot + "/note", b"note")[0], 15, 0.5):
            frames["note"] = b"note"
        cluster.run_dev("heal")
        wait_until_healthy(cluster)
        sync_sites(cluster, "van")
        failures = list_unreadable_files(cluster.get_mount("van") + "/shot", frames)
        check_promise(not failures, f"status has no problem, and saved frames are lost: {failures}")


run_case(check_rollback)
