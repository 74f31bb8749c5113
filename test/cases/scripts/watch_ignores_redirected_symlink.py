#!/usr/bin/env python3
# Expected to fail.
"""C9: after a symbolic link in its path is redirected, `watch` neither reports the saves at that path nor ends.

With --control the link keeps its target."""
from cluster import *
from clients_helpers import *


def check_watch():
    with Cluster(mount_count=1) as cluster:
        root = cluster.get_mount("lon")
        for name in ("v001", "v002"):
            os.mkdir(f"{root}/{name}")
        os.symlink("v001", root + "/latest")
        with Watcher(cluster, root + "/latest") as watcher:
            if not IS_CONTROL:
                os.symlink("v002", root + "/next")
                os.rename(root + "/next", root + "/latest")
            write_file(root + "/latest/manifest.json", b"{}")
            is_reported = lambda: any(path.endswith("/manifest.json") for _, path in watcher.list_changes())
            check_promise(wait_until(lambda: is_reported() or watcher.process.poll() is not None, 15), "the watch of latest missed latest/manifest.json, and is still running")


run_case(check_watch)
