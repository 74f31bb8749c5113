#!/usr/bin/env python3
# Expected to fail.
"""O15, O14, G7: new machines of the only site that cannot reach the bucket at first serve an empty namespace, and `site rebuild` then fails."""
from operator_helpers import *


def check_rebuild():
    with Cluster(mount_count=1, **ONE_SITE) as cluster:
        frames = write_frames(cluster.get_mount("lon") + "/shot", 5)
        cluster.run_dev("kill", "lon")
        erase_disks(cluster, list_node_names(cluster, "lon", "meta", "volume", "mount"))
        violations = []
        if not IS_CONTROL:
            cluster.run_dev("partition", "lon", "bucket")
        start_nodes(cluster, list_node_names(cluster, "lon"))
        time.sleep(8)
        if get_node_states(cluster)["lon-meta-1"] == "ready":
            cluster.run_dev("start", "lon-mount-1")  # The fstab helper of a render node does this by itself.
            violations.append(f"lon served before its rebuild ({list_unreadable_files(cluster.get_mount('lon') + '/shot', frames)[:1]})")
            time.sleep(3)
        cluster.run_dev("heal")
        time.sleep(5)
        rebuild = cluster.run_cli("site", "rebuild", "lon", check=False)
        if rebuild.returncode != 0:
            repetition = cluster.run_cli("site", "rebuild", "lon", check=False)
            violations.append(f"site rebuild: {rebuild.stderr.strip()!r}; repeated: {repetition.stderr.strip()!r}")
        else:
            restart_mount(cluster, "lon")
            violations += list_unreadable_files(cluster.get_mount("lon") + "/shot", frames)
        check_promise(not violations, "; ".join(violations))


run_case(check_rebuild)
