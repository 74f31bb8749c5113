#!/usr/bin/env python3
# Variant: --backups
"""O14, O12: with a read replica, the documented recovery of a site does not end.

By default the three voters lose their disks and the replica survives. With --backups every meta node is restored from its own backup.
"""
import sys
from operator_helpers import *


def check_recovery_with_read_replica():
    with Cluster(mount_count=1, read_replicas=0 if IS_CONTROL else 1, **TWO_SITES) as cluster:
        write_frames(cluster.get_mount("van") + "/shot", 3)
        names = list_node_names(cluster, "van", "meta")
        is_healthy = lambda: not get_status(cluster)["problems"]
        if "--backups" in sys.argv:
            back_up_meta_nodes(cluster, "van")
            stop_nodes(cluster, ["van-mount-1"])
            stop_nodes(cluster, names)
            restore_meta_disks(cluster, "van")
            for name in names:
                cluster.run_dev("start", name, "--", "--restored", check=False)
        else:
            stop_nodes(cluster, names[:3])
            erase_disks(cluster, names[:3])
            start_nodes(cluster, names[:3])
            if not poll_until(is_healthy, 20, 1):  # "Force a recovery", with the replica as the survivor.
                stop_nodes(cluster, names)
                start_nodes(cluster, names[-1:], "--force-recovery-may-lose-data", "--restored")
                start_nodes(cluster, names)
        if not poll_until(is_healthy, 25, 1):
            last_lines = [read_file(f"{cluster.directory}/logs/{name}.log").decode().splitlines()[-1] for name in (names[0], names[-1])]
            raise Violation(f"problems: {get_status(cluster)['problems']}; the logs of {names[0]} and {names[-1]} end with {last_lines}")


run_case(check_recovery_with_read_replica)
