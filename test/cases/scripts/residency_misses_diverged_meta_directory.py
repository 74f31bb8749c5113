#!/usr/bin/env python3
"""R12, R10: `wait` reports a residency rule as enforced while a meta node of the excluded site keeps the bytes in a directory that it has moved aside.

The node was down during a forced recovery. The control erases its disk before it returns."""
from operator_helpers import *
from storage_helpers import list_files_containing


def check_residency():
    with Cluster(mount_count=1, **TWO_SITES) as cluster:
        finale, marker = cluster.get_mount("lon") + "/finale", os.urandom(32)
        cluster.run_dev("kill", "van-meta-1")
        os.mkdir(finale)
        write_file(finale + "/script.txt", marker + os.urandom(1000))
        stop_nodes(cluster, ["van-meta-2", "van-meta-3"])
        erase_disks(cluster, ["van-meta-2", "van-meta-3"] if IS_CONTROL else ["van-meta-2"])
        start_nodes(cluster, ["van-meta-1"], "--force-recovery-may-lose-data", "--restored")
        start_nodes(cluster, ["van-meta-2"])
        wait_until(lambda: get_node_states(cluster)["van-meta-2"] == "ready", 40, 0.5)
        start_nodes(cluster, ["van-meta-3"])
        wait_until(lambda: get_node_states(cluster)["van-meta-3"] == "ready", 20, 0.5)
        cluster.apply_policy([dict(match="/finale/**", exclude_from=["van"])])
        if cluster.run_cli("wait", finale, "--timeout", "60s", check=False).returncode != 0:
            return "`wait` does not report the rule as enforced"
        holders = list_files_containing(cluster.get_data_directory("van-*"), marker)
        check_promise(not holders, f"`wait` exited with 0, and van keeps the bytes in {[os.path.relpath(path, cluster.directory) for path in holders]}")


run_case(check_residency)
