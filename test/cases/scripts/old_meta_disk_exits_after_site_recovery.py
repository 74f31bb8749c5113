#!/usr/bin/env python3
"""O1: a meta node that was down during a forced recovery of its site exits at every start, instead of catching up.

Its log has entries that the survivor lacked, and that the site has since recovered from its peer. The control erases its disk."""
from operator_helpers import *


def check_rejoin():
    with Cluster(mount_count=1, **TWO_SITES) as cluster:
        cluster.run_dev("kill", "lon-meta-1")
        write_frames(cluster.get_mount("lon") + "/shot", 3)
        stop_nodes(cluster, ["lon-meta-2", "lon-meta-3"])
        erase_disks(cluster, ["lon-meta-2", "lon-meta-3"] if IS_CONTROL else ["lon-meta-2"])
        start_nodes(cluster, ["lon-meta-1"], "--force-recovery-may-lose-data", "--restored")
        start_nodes(cluster, ["lon-meta-2"])
        wait_until(lambda: get_node_states(cluster)["lon-meta-2"] == "ready", 40, 0.5)
        cluster.run_dev("start", "lon-meta-3", check=False)
        is_ready = poll_until(lambda: get_node_states(cluster)["lon-meta-3"] == "ready", 10, 0.5)
        log_line = read_file(cluster.directory + "/logs/lon-meta-3.log").decode().splitlines()[-1]
        check_promise(is_ready, f"lon-meta-3 is {cluster.list_nodes()['lon-meta-3']['state']}: {log_line}")


run_case(check_rejoin)
