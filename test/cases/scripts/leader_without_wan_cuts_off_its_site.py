#!/usr/bin/env python3
# Expected to fail.
"""G16, G5: a meta leader that loses only its WAN route keeps its role, so its whole site counts as cut off.

The other two voters and all volumes of the site still reach every site. The control cuts a follower instead.
"""
import os, time
from cluster import *
from meta_helpers import *


def check_leader_without_wan():
    with Cluster(mount_count=1, intra_site=True) as cluster:
        lon, van = cluster.get_mount("lon"), cluster.get_mount("van")
        os.mkdir(lon + "/lon")
        os.mkdir(van + "/van")
        sync_sites(cluster, "lon", "van")
        node = get_leader(cluster, "lon")
        if IS_CONTROL:
            node = "lon-meta-2" if node == "lon-meta-1" else "lon-meta-1"
        for location in ("van", "mum"):
            cluster.run_dev("partition", node, location)
        write_file(van + "/van/manifest", b"v1")
        error, duration = call_timed(write_file, lon + "/lon/frame", b"frame")
        is_visible = wait_until(lambda: os.path.exists(lon + "/van/manifest"), 10)
        check_promise(
            error is None and is_visible,
            f"only {node} lost the WAN: a save in lon's own directory gave '{describe_error(error)}' after {duration:.0f} s, "
            f"van's manifest visible at lon: {is_visible}, leader of lon: {get_leader(cluster, 'lon')}",
        )


run_case(check_leader_without_wan)
