#!/usr/bin/env python3
"""R20: `restore FILE` exits with 0 and undoes nothing if the file left `durability: site` before cluster version 4.

With --control there is no rule."""
from operator_helpers import *

OLD_CONTENT, NEW_CONTENT = b"old" * 50_000, b"new" * 50_000


def check_restore():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, binary=os.environ.get("SHOTFS_VERSION3_RELEASE", RELEASE_BINARY), **ONE_SITE) as cluster:
        root = cluster.get_mount("lon")
        os.makedirs(root + "/scratch/v001")
        if not IS_CONTROL:
            cluster.apply_policy([dict(match="/scratch/**", durability="site")])
        for content in (OLD_CONTENT, NEW_CONTENT):
            write_file(root + "/scratch/v001/cache.vdb", content)
        os.rename(root + "/scratch/v001", root + "/v001")
        back_up_and_upgrade(cluster)
        cluster.run_cli("restore", root + "/v001/cache.vdb")
        check_promise(read_file(root + "/v001/cache.vdb") == OLD_CONTENT, "restore exited with 0, and the file still has the content of its last overwrite")


run_case(check_restore)
