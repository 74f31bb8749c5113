#!/usr/bin/env python3
# Expected to fail.
"""F26: a tree from before cluster version 4 can be moved beyond the depth limit. With --control it is created after the upgrade."""
from limits_helpers import time_call
from operator_helpers import *

CHAIN = "/d" * 520


def check_depth():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, binary=os.environ.get("SHOTFS_VERSION3_RELEASE", RELEASE_BINARY), **ONE_SITE) as cluster:
        root = cluster.get_mount("lon")
        if IS_CONTROL:
            back_up_and_upgrade(cluster)
        subprocess.run(["mkdir", "-p", root + "/outer" + CHAIN, root + "/inner" + CHAIN], check=True)
        if not IS_CONTROL:
            back_up_and_upgrade(cluster)
        error = time_call(lambda: os.rename(root + "/inner", f"{root}/outer{CHAIN}/inner"))[0]
        check_promise(error, "a directory is at depth 1,042")
        return f"the move gave {error}"


run_case(check_depth)
