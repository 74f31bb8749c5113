#!/usr/bin/env python3
"""O14, O15: the only site, started with --restored on empty volumes, does not rebuild by itself if its backup predates an earlier rebuild.

With --control the volumes keep their disks."""
from operator_helpers import *


def check_second_restore():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, **ONE_SITE) as cluster:
        names = list_node_names(cluster, "lon")
        back_up_meta_nodes(cluster, "lon")
        for restore_number in (1, 2):
            restart_mount(cluster, "lon")
            write_frames(cluster.get_mount("lon") + "/shot", 1)
            time.sleep(2)  # The volumes' stamps cover the save.
            stop_nodes(cluster, names)
            restore_meta_disks(cluster, "lon")
            if restore_number == 2 and not IS_CONTROL:
                erase_disks(cluster, list_node_names(cluster, "lon", "volume"))
            start_nodes(cluster, names, "--restored")
            is_ready = poll_until(lambda: get_site_status(cluster, "lon")["state"] == "ready", 20, 0.5)
            check_promise(is_ready, f"lon does not serve 20 s after restore {restore_number}")


run_case(check_second_restore)
