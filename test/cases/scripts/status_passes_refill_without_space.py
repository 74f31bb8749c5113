#!/usr/bin/env python3
"""M1, S12: `status --check` passes although a replaced volume has no space for its copies, so the next disk failure loses files.

With --control the new disk is large enough."""
from operator_helpers import *


def check_refill():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, **ONE_SITE) as cluster:
        cluster.apply_policy([dict(match="/scratch/**", durability="site")])
        write_frames(cluster.get_mount("lon") + "/scratch", 20, size=4 << 20)
        stop_nodes(cluster, ["lon-volume-1"])
        erase_disks(cluster, ["lon-volume-1"])
        if not IS_CONTROL:
            edit_config(cluster, lambda text: text.replace("- name: lon-volume-1\n", "- name: lon-volume-1\n        capacity: 30MB\n"))
        start_nodes(cluster, ["lon-volume-1"])
        if not poll_until(lambda: not get_status(cluster)["problems"], 25, 0.5):
            return f"status reports {get_status(cluster)['problems']}"
        stop_nodes(cluster, ["lon-volume-2"])
        erase_disks(cluster, ["lon-volume-2"])
        start_nodes(cluster, ["lon-volume-2"])
        time.sleep(10)
        fsck = cluster.run_cli("fsck", check=False)
        check_promise(fsck.returncode == 0, f"status had no problem, but after the next replacement: {fsck.stdout[-300:]}")


run_case(check_refill)
