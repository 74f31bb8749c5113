#!/usr/bin/env python3
"""R20: after a file has left `durability: site`, `restore FILE` exits with 0 and does not undo its last overwrite.

With --control there is no rule."""
from cluster import *

OLD_CONTENT, NEW_CONTENT = b"old" * 50_000, b"new" * 50_000


def check_restore():
    with Cluster(mount_count=1) as cluster:
        root = cluster.get_mount("lon")
        os.makedirs(root + "/scratch/v001")
        if not IS_CONTROL:
            cluster.apply_policy([dict(match="/scratch/**", durability="site")])
        for content in (OLD_CONTENT, NEW_CONTENT):
            write_file(root + "/scratch/v001/cache.vdb", content)
            write_file(root + "/scratch/v001/temporary", content)
            os.rename(root + "/scratch/v001/temporary", root + "/scratch/v001/renamed.vdb")
        os.rename(root + "/scratch/v001", root + "/v001")
        cluster.run_cli("restore", root + "/v001/cache.vdb")
        check_promise(read_file(root + "/v001/cache.vdb") == OLD_CONTENT, "restore exited with 0, and the file still has the content of its last overwrite")
        cluster.run_cli("restore", root + "/v001/renamed.vdb")
        check_promise(read_file(root + "/v001/renamed.vdb") == OLD_CONTENT, "restore exited with 0, and did not undo the replacement by a rename")


run_case(check_restore)
