#!/usr/bin/env python3
# Expected to fail.
"""O10, S14: meta nodes that start once with their disks unmounted destroy the site's offline saves, although no disk was lost."""
from operator_helpers import *


def check_unmounted_disks():
    with Cluster(mount_count=1, **TWO_SITES) as cluster:
        shot, names = cluster.get_mount("van") + "/shot", list_node_names(cluster, "van", "meta")
        write_frames(shot, 2, prefix="earlier")
        cluster.run_dev("partition", "van")
        time.sleep(9)
        cluster.run_cli("site", "offline", "van")
        frames = write_frames(shot, 10)
        time.sleep(2)  # The volumes' stamps cover the offline saves.
        get_stored_bytes = lambda: get_site_status(cluster, "van")["stored_bytes"]
        initial_bytes = get_stored_bytes()
        cluster.run_dev("kill", "van")  # A power loss, after which the link is back.
        cluster.run_dev("heal")
        if not IS_CONTROL:
            for name in names:
                os.rename(cluster.get_data_directory(name), f"{cluster.work_directory}/backup-{name}")
            start_nodes(cluster, list_node_names(cluster, "van"))
            wait_until(lambda: get_stored_bytes() < initial_bytes / 4, 40, 1)
            stop_nodes(cluster, names)  # The remedy of docs/operations.md: mount the disks and restart the meta nodes.
            restore_meta_disks(cluster, "van")
        start_nodes(cluster, list_node_names(cluster, "van"))
        wait_until_healthy(cluster)
        restart_mount(cluster, "van")
        failures = list_unreadable_files(shot, frames)
        check_promise(not failures, f"the volumes went from {initial_bytes} to {get_stored_bytes()} bytes; with the meta disks mounted again, "
                                    f"status has no problem and {len(failures)} of {len(frames)} saved frames are gone: {failures[:2]}")


run_case(check_unmounted_disks)
