#!/usr/bin/env python3
# Expected to fail.
"""C9: a resumed watch skips the events of a directory that has since left the watched tree."""
import os
from cluster import *
from clients_helpers import *


def check_resumed_watch():
    with Cluster(mount_count=1) as cluster:
        root, match = cluster.get_mount("lon"), ("--match", "**/manifest.json")
        os.makedirs(f"{root}/shows/sh010/v001")
        os.makedirs(f"{root}/shows/sh010/v002")
        os.mkdir(f"{root}/archive")
        write_file(f"{root}/shows/sh010/v001/manifest.json", b"{}")
        cursor = Watcher(cluster, f"{root}/shows", *match).stop()
        with Watcher(cluster, f"{root}/shows", *match) as live:
            os.unlink(f"{root}/shows/sh010/v001/manifest.json")
            write_file(f"{root}/shows/sh010/v002/manifest.json", b"{}")
            assert live.wait_for_path("/shows/sh010/v002/manifest.json")
            if not IS_CONTROL:
                os.rename(f"{root}/shows/sh010", f"{root}/archive/sh010")
            write_file(f"{root}/shows/manifest.json", b"{}")
            assert live.wait_for_path("/shows/manifest.json")
        with Watcher(cluster, f"{root}/shows", *match, "--cursor", cursor) as resumed:
            assert resumed.wait_for_path("/shows/manifest.json")
        skipped = [change for change in live.list_changes() if change not in resumed.list_changes()]
        check_promise(not skipped, f"the resumed watch printed only {resumed.list_changes()}; an uninterrupted one also printed {skipped}")


run_case(check_resumed_watch)
