#!/usr/bin/env python3
"""B10, G2, O14: lon saves while van is down, and then its machines return to a snapshot. It starts without --restored, with van up
and the bucket unreachable. It serves and forks its stream, and later gives up the saves in the bucket for good.
Each of those saves must either fail with EIO or survive the rollback.

With --control the bucket stays reachable."""
import errno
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
            if error:
                check_promise(error.errno == errno.EIO, f"the save of {name} without van gave '{describe_error(error)}', expected success or EIO")
                break
            frames[name] = content
        cluster.run_dev("kill", "lon")
        restore_data_directories(cluster, names)
        for name in names:
            copy_directory(f"{cluster.work_directory}/state-{name}", f"{cluster.directory}/state/{name}")
        cluster.run_dev("start", "van")
        if not IS_CONTROL:
            cluster.run_dev("partition", "lon", "bucket")
        cluster.run_dev("start", "lon", check=False)
        poll_until(lambda: os.path.ismount(cluster.get_mount("lon")) and not call_timed(write_file, shot + "/note", b"note")[0], 15, 0.5)
        cluster.run_dev("heal")
        wait_until_healthy(cluster)
        sync_sites(cluster, "van")
        failures = list_unreadable_files(cluster.get_mount("van") + "/shot", frames)
        check_promise(not failures, f"status has no problem, and saved frames are lost: {failures}")
        return f"lon acknowledged {len(frames) - 1} of 3 saves without van"


run_case(check_rollback)
