#!/usr/bin/env python3
# Expected to fail.
"""R6: the expiry of a version with a short retention also deletes the file's earlier versions, whose retention has not ended.

Files over 1 MiB are retained for 7 days, and others not at all. A failing render leaves a stub twice, which deletes
the good frame at once. The control leaves the stub once.
"""
import os, time
from cluster import *


def check_retention():
    with Cluster(mount_count=1) as cluster:
        cluster.apply_policy([dict(match="/**", keep_versions="0"), dict(match="/**", when=dict(larger_than="1MiB"), keep_versions="7d")])
        path = cluster.get_mount("lon") + "/frame.exr"
        write_file(path, os.urandom(2 << 20))
        for _ in range(1 if IS_CONTROL else 2):
            write_file(path, b"header")
            time.sleep(3)
        versions = cluster.run_cli("versions", path).stdout
        check_promise("2.0 MiB" in versions, f"the 2 MiB version is gone 6 s after it was overwritten: {versions!r}")


run_case(check_retention)
