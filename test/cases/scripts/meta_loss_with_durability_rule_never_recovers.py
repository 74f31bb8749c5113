#!/usr/bin/env python3
"""O14: with a `durability` rule anywhere in the policy, a site that loses its meta disks after an unreplicated mkdir does not recover by itself."""
from operator_helpers import *


def check_recovery():
    with Cluster(mount_count=1, **TWO_SITES) as cluster:
        cluster.apply_policy([] if IS_CONTROL else [dict(match="/scratch/**", durability="site")])
        write_frames(cluster.get_mount("lon") + "/shot", 2)
        cluster.run_dev("kill", "van")
        os.mkdir(cluster.get_mount("lon") + "/shot/comp")
        time.sleep(3)
        cluster.run_dev("kill", "lon")
        erase_disks(cluster, list_node_names(cluster, "lon", "meta"))
        start_nodes(cluster, list_node_names(cluster, "van") + list_node_names(cluster, "lon"))
        check_promise(poll_until(lambda: get_site_status(cluster, "lon")["state"] == "ready", 20, 0.5), f"{get_status(cluster)['problems']}")


run_case(check_recovery)
