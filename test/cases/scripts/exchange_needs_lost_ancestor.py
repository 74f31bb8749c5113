#!/usr/bin/env python3
# Expected to fail.
"""G16: lon cannot exchange two of its own directories if van is down and owns an ancestor of one. In the control van runs."""
from cluster import *
from meta_helpers import *
from names_helpers import exchange_names


def check_exchange():
    with Cluster(mount_count=1) as cluster:
        lon = cluster.get_mount("lon")
        os.mkdir(cluster.get_mount("van") + "/show")
        os.makedirs(lon + "/lon/take2")
        os.makedirs(lon + "/show/comp/take1")
        if not IS_CONTROL:
            cluster.run_dev("kill", "van")
        error, _ = call_timed(exchange_names, lon + "/lon/take2", lon + "/show/comp/take1")
        check_promise(not error, f"van is down and owns neither tree and no changed directory: {describe_error(error)}")


run_case(check_exchange)
