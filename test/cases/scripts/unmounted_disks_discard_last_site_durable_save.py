#!/usr/bin/env python3
"""S14, O14: a cut-off site loses power just after a save under `durability: site`. One start with its meta disks unmounted then discards that save.

With --control the power loss is 2 s later."""
from operator_helpers import *


def check_unmounted_disks():
    with Cluster(mount_count=1, volume_nodes=2, **TWO_SITES) as cluster:
        shot, names = cluster.get_mount("van") + "/scratch", list_node_names(cluster, "van", "meta")
        cluster.apply_policy([dict(match="/scratch/**", durability="site")])
        os.mkdir(shot)
        cluster.run_cli("sync", cluster.get_mount("van"))  # The mount reads the policy.
        time.sleep(2)  # The volumes' stamps cover the mkdir.
        cluster.run_dev("partition", "van")
        frames = write_frames(shot, 1)
        time.sleep(2 if IS_CONTROL else 0)
        cluster.run_dev("kill", "van")
        cluster.run_dev("heal")
        for name in names:
            os.rename(cluster.get_data_directory(name), f"{cluster.work_directory}/backup-{name}")
        start_nodes(cluster, list_node_names(cluster, "van"))
        poll_until(lambda: get_site_status(cluster, "van")["state"] == "ready", 15, 0.5)
        stop_nodes(cluster, names)
        restore_meta_disks(cluster, "van")
        start_nodes(cluster, names)
        wait_until_healthy(cluster)
        restart_mount(cluster, "van")
        failures = list_unreadable_files(shot, frames)
        check_promise(not failures, f"no disk was lost, and status has no problem, but: {failures}")


run_case(check_unmounted_disks)
