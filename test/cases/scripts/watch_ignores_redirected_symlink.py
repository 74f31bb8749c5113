#!/usr/bin/env python3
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
            check_promise(poll_until(lambda: is_reported() or watcher.process.poll() is not None, 15), "the watch of latest missed latest/manifest.json, and is still running")
        if not IS_CONTROL:
            for options in ({}, WITHOUT_KEY):
                check_expiry(cluster, root, options)


def check_expiry(cluster, root, options):
    """A watch ends after the earlier events when its link is removed or created, also if it resumes from before that."""
    def check_expired(watcher):
        check_promise(poll_until(lambda: watcher.process.poll() == 1, 15) and b"rescan" in watcher.process.stderr.read(), f"the watch with {options} did not expire")

    with Watcher(cluster, root + "/latest", **options) as watcher:
        write_file(root + "/latest/frame", b"frame")
        os.unlink(root + "/latest")
        check_expired(watcher)
    check_promise(watcher.list_changes() == [("saved", "/v002/frame")], f"the events are {watcher.list_changes()}")
    with Watcher(cluster, root + "/latest", **options) as early_watcher:
        os.symlink("v002", root + "/latest")
        check_expired(early_watcher)
    with Watcher(cluster, root + "/latest", "--cursor", watcher.events[-1]["cursor"], **options) as resumed_watcher:
        check_expired(resumed_watcher)


run_case(check_watch)
