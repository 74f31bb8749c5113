#!/usr/bin/env python3
"""O15, O6: every meta node panics when it ingests a table, so `site rebuild` and `site add` fail. The control restarts the site on its disks."""
from operator_helpers import *
from event_helpers import wait_until_rebuildable


def check_rebuild():
    with Cluster(mount_count=1, **ONE_SITE) as cluster:
        write_frames(cluster.get_mount("lon") + "/shot", 1)
        cluster.run_dev("kill", "lon")
        meta_nodes = list_node_names(cluster, "lon", "meta")
        if not IS_CONTROL:
            erase_disks(cluster, meta_nodes)
        start_nodes(cluster, list_node_names(cluster, "lon"))
        wait_until_rebuildable(cluster, "lon")
        rebuild = cluster.run_cli("site", "rebuild", "lon", check=False)
        panics = re.findall(r"(?m)^panic: .*", "".join(read_file(f"{cluster.directory}/logs/{name}.log").decode() for name in meta_nodes))
        check_promise(not panics, f"{len(panics)} meta nodes crashed: {panics[:1]}")
        check_promise(IS_CONTROL or rebuild.returncode == 0, rebuild.stderr)


run_case(check_rebuild)
