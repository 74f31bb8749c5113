#!/usr/bin/env python3
# Expected to fail.
"""O11, G5: one offline save whose chunk lost both local copies keeps every later change of that site from the others, without limit."""
from operator_helpers import *


def check_drain_with_lost_chunk():
    with Cluster(mount_count=1, volume_nodes=2, **TWO_SITES) as cluster:
        shot, volumes = cluster.get_mount("van") + "/shot", list_node_names(cluster, "van", "volume")
        write_frames(shot, 1, prefix="earlier")
        cluster.run_dev("partition", "van")
        time.sleep(9)
        cluster.run_cli("site", "offline", "van")
        write_frames(shot, 1, prefix="lost")
        stop_nodes(cluster, volumes)
        erase_disks(cluster, volumes[:1] if IS_CONTROL else volumes)
        start_nodes(cluster, volumes)
        frames = write_frames(shot, 3, prefix="intact")
        cluster.run_dev("heal")
        is_delivered = poll_until(lambda: not list_unreadable_files(cluster.get_mount("lon") + "/shot", frames), 40, 1)
        check_promise(is_delivered, f"40 s after the link returned, lon lacks van's intact frames: {get_status(cluster)['problems']}")


run_case(check_drain_with_lost_chunk)
