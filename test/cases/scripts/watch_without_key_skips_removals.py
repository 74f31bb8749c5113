#!/usr/bin/env python3
# Expected to fail.
"""C9: `watch` by a user without a key skips the events in a directory that is removed right afterwards, as by `rm -r`."""
import os, shutil
from cluster import *
from clients_helpers import *

SHOT_COUNT = 20


def check_removals():
    with Cluster(mount_count=1) as cluster:
        root, watched = cluster.get_mount("lon"), cluster.get_mount("van") + "/shows"
        paths = [f"/shows/sh{index:03}/manifest.json" for index in range(SHOT_COUNT)]
        for path in paths:
            os.makedirs(root + os.path.dirname(path))
            write_file(root + path, b"{}")
        cluster.run_cli("sync", watched)
        # Every directory has mode 0755. The control watches with a key.
        match, user = ("--match", "**/manifest.json"), {} if IS_CONTROL else WITHOUT_KEY
        with Watcher(cluster, watched, *match, **user) as live:
            for path in paths:
                shutil.rmtree(root + os.path.dirname(path))
            write_file(f"{root}/shows/manifest.json", b"{}")
            assert live.wait_for_path("/shows/manifest.json")
        with Watcher(cluster, watched, *match, "--cursor", live.events[0]["cursor"], **user) as resumed:
            assert resumed.wait_for_path("/shows/manifest.json")
        live_count, resumed_count = (sum(("removed", path) not in watcher.list_changes() for path in paths) for watcher in (live, resumed))
        check_promise(live_count == resumed_count == 0, f"of {SHOT_COUNT} removed manifests, an uninterrupted watch skipped {live_count} and a resumed one {resumed_count}")


run_case(check_removals)
