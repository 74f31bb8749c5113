#!/usr/bin/env python3
# Variant: 2
"""O14: a restored site never elects a leader if a meta node, or with the argument 2 two of them, was replaced after the backup."""
from operator_helpers import *


def check_restore_after_replacement():
    with Cluster(mount_count=1, **ONE_SITE) as cluster:
        shot, names = cluster.get_mount("lon") + "/shot", list_node_names(cluster, "lon", "meta")
        frames = write_frames(shot, 2, prefix="earlier")
        back_up_meta_nodes(cluster, "lon")
        added_names = [f"lon-meta-{4 + index}" for index in range(0 if IS_CONTROL else 2 if "2" in sys.argv else 1)]
        for added_name in added_names:
            removed_name = names.pop()
            add_node_to_config(cluster, added_name)
            start_nodes(cluster, [added_name])
            wait_until_healthy(cluster)
            cluster.run_cli("node", "remove", removed_name)
            stop_nodes(cluster, [removed_name])
            edit_config(cluster, lambda text: re.sub(rf"      - name: {removed_name}\n(        .*\n)+", "", text))
        frames |= write_frames(shot, 2)
        stop_nodes(cluster, names + added_names)
        erase_disks(cluster, added_names)
        restore_data_directories(cluster, names)
        start_nodes(cluster, names + added_names, "--restored")
        check_promise(poll_until(lambda: not get_status(cluster)["problems"], 60, 0.5), f"60 s after the restore: {get_status(cluster)['problems']}")
        restart_mount(cluster, "lon")
        failures = list_unreadable_files(shot, frames)
        check_promise(not failures, f"saved frames are unreadable: {failures}")


run_case(check_restore_after_replacement)
