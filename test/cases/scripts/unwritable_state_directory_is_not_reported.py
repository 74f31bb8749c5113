#!/usr/bin/env python3
"""M1, O10: a volume cannot keep its stamp in its state directory during offline mode, and `status` does not say so.

One state directory is deleted while its volume runs, and the path of the other is taken by a file."""
from operator_helpers import *


def check_state_directories():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, **TWO_SITES) as cluster:
        deleted_name, blocked_name = list_node_names(cluster, "van", "volume")
        write_frames(cluster.get_mount("van") + "/shot", 1)
        cluster.run_dev("pause", "van")
        erase_state_directories(cluster, [deleted_name, blocked_name])
        write_file(f"{cluster.directory}/state/{blocked_name}", b"")
        cluster.run_dev("resume", "van")
        cluster.run_dev("partition", "van")
        wait_until(lambda: cluster.run_cli("site", "offline", "van", check=False).returncode == 0, 60, 0.5)
        check_promise(poll_until(lambda: os.path.exists(f"{cluster.directory}/state/{deleted_name}/stamp-v1"), 20), f"{deleted_name} keeps no copy of its stamp")
        is_reported = lambda: any(blocked_name in problem and "state directory" in problem for problem in get_status(cluster)["problems"])
        check_promise(poll_until(is_reported, 20, 0.5), f"status omits the state directory of {blocked_name}: {get_status(cluster)['problems']}")


run_case(check_state_directories)
