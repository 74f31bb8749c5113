#!/usr/bin/env python3
# Expected to fail.
"""O8, O12, G2: of two sites one is destroyed. After a forced recovery the other never serves, and cannot retire the destroyed one."""
from operator_helpers import *


def check_retirement_after_forced_recovery():
    with Cluster(mount_count=1, **TWO_SITES) as cluster:
        frames = write_frames(cluster.get_mount("lon") + "/shot", 5)
        cluster.run_dev("kill", "van")
        erase_disks(cluster, list_node_names(cluster, "van"))
        if IS_CONTROL:  # The retirement precedes the power loss.
            cluster.run_cli("site", "retire", "van", "--heir", "lon", "--force")
        # lon loses power, and lon-meta-3 does not return. The steps are those of "Force a recovery".
        cluster.run_dev("kill", "lon")
        start_nodes(cluster, ["lon-meta-1"], "--force-recovery-may-lose-data", "--restored")
        start_nodes(cluster, ["lon-meta-2", *list_node_names(cluster, "lon", "volume")])
        time.sleep(10)
        retirement = cluster.run_cli("site", "retire", "van", "--heir", "lon", "--force", check=False)
        is_ready = lambda: get_site_status(cluster, "lon")["state"] == "ready"
        if not wait_until(is_ready, 10, 1):
            rebuild = cluster.run_cli("site", "rebuild", "lon", check=False)
            # A restart of all three meta nodes without any flag does not end the recovery.
            cluster.run_dev("kill", "lon")
            start_nodes(cluster, list_node_names(cluster, "lon"))
            check_promise(wait_until(is_ready, 15, 1),
                          f"lon has every disk intact, but its state stays {get_site_status(cluster, 'lon')['state']!r}; "
                          f"site retire: {retirement.stderr.strip()!r}; site rebuild: {rebuild.stderr.strip()!r}")
        restart_mount(cluster, "lon")
        failures = list_unreadable_files(cluster.get_mount("lon") + "/shot", frames)
        check_promise(not failures, f"saved frames are unreadable: {failures}")


run_case(check_retirement_after_forced_recovery)
