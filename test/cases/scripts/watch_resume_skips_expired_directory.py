#!/usr/bin/env python3
# Expected to fail.
"""C9: under `keep_versions: 0`, a resumed watch skips every event in a directory that has since been removed."""
import os, shutil
from cluster import *
from clients_helpers import *


def check_resumed_watch():
    with Cluster(mount_count=1) as cluster:
        root, match = cluster.get_mount("lon"), ("--match", "**/manifest.json")
        if not IS_CONTROL:
            cluster.apply_policy([{"match": "/shows/**", "keep_versions": 0}])
        os.makedirs(f"{root}/shows/sh010")
        write_file(f"{root}/shows/sh010/manifest.json", b"{}")
        cursor = Watcher(cluster, f"{root}/shows", *match).stop()
        shutil.rmtree(f"{root}/shows/sh010")
        time.sleep(45)  # The removed directory expires meanwhile.
        write_file(f"{root}/shows/manifest.json", b"{}")
        with Watcher(cluster, f"{root}/shows", *match, "--cursor", cursor) as resumed:
            assert resumed.wait_for_path("/shows/manifest.json")
        check_promise(("removed", "/shows/sh010/manifest.json") in resumed.list_changes(), f"the resumed watch printed only {resumed.list_changes()}")


run_case(check_resumed_watch)
