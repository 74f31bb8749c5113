#!/usr/bin/env python3
"""G16: lon cannot move a tree between its own directories if van is down and owns an ancestor of the destination,
and mum owns a part of the tree. In the control lon owns the whole tree.
"""
import os
from cluster import *
from meta_helpers import *


def check_move():
    with Cluster(mount_count=1) as cluster:
        lon = cluster.get_mount("lon")
        os.mkdir(cluster.get_mount("van") + "/show")
        os.makedirs(lon + "/lon/take1")
        sync_sites(cluster, "lon", "mum")
        os.mkdir(lon + "/show/comp")
        os.mkdir(cluster.get_mount("lon" if IS_CONTROL else "mum") + "/lon/take1/frames")
        sync_sites(cluster, "lon", "mum")
        cluster.run_dev("kill", "van")
        error, _ = call_timed(os.rename, lon + "/lon/take1", lon + "/show/comp/take1")
        check_promise(not error, f"van is down and owns neither the tree nor a changed directory: {describe_error(error)}")


run_case(check_move)
