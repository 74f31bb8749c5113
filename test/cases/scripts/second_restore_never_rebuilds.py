#!/usr/bin/env python3
# Variant: release
"""O14, O15: the only site, started with --restored, never serves if its backup predates an earlier restore or rebuild.

With --control the backup is taken again after the first restore. With the argument `release` the backup is of 0.1.0, and `site rebuild` is refused too."""
from operator_helpers import *


def check_second_restore():
    is_release = "release" in sys.argv
    with Cluster(mount_count=1, volume_nodes=2, binary=RELEASE_BINARY if is_release else BINARY, **ONE_SITE) as cluster:
        shot, names = cluster.get_mount("lon") + "/shot", list_node_names(cluster, "lon", "meta")
        frames = write_frames(shot, 1)
        back_up_and_upgrade(cluster) if is_release else back_up_meta_nodes(cluster, "lon")
        for restore_number in (1, 2):
            frames |= write_frames(shot, 1, prefix=f"take{restore_number}")
            time.sleep(2)
            stop_nodes(cluster, names)
            restore_meta_disks(cluster, "lon")
            start_nodes(cluster, names, "--restored")
            if not poll_until(lambda: not get_status(cluster)["problems"], 30, 0.5):
                rebuild = cluster.run_cli("site", "rebuild", "lon", check=False)
                raise Violation(f"lon does not serve 30 s after restore {restore_number}; `site rebuild` then exited with {rebuild.returncode} {rebuild.stderr}")
            restart_mount(cluster, "lon")
            check_promise(not list_unreadable_files(shot, frames), "saved frames are unreadable")
            if IS_CONTROL:
                back_up_meta_nodes(cluster, "lon")


run_case(check_second_restore)
