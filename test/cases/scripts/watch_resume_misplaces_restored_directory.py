#!/usr/bin/env python3
"""C9, C19: a resumed watch reports the files of a restored directory under the path at which it was deleted, or skips them.

With --control the directory is deleted without a rename."""
from cluster import *
from clients_helpers import *


def check_resumed_watch():
    with Cluster(mount_count=1) as cluster:
        root = cluster.get_mount("lon")
        os.makedirs(root + "/shows/sh010")
        os.mkdir(root + "/trash")
        write_file(root + "/shows/sh010/manifest.json", b"{}")
        timestamp = take_timestamp()
        arguments = (cluster, root + "/shows", "--match", "**/manifest.json")
        with Watcher(*arguments) as live_watcher:
            cursor = live_watcher.events[0]["cursor"]
            deleted_path = root + ("/shows/sh010" if IS_CONTROL else "/trash/sh010")
            os.rename(root + "/shows/sh010", deleted_path)
            shutil.rmtree(deleted_path)
            cluster.run_cli("restore", root + "/shows", "--at", timestamp)
            assert read_file(root + "/shows/sh010/manifest.json") == b"{}"
            write_file(root + "/shows/sh010/manifest.json", b'{"version": 2}')
            os.mkdir(root + "/shows/last")
            write_file(root + "/shows/last/manifest.json", b"{}")
            assert live_watcher.wait_for_path("/shows/last/manifest.json")
        with Watcher(*arguments, "--cursor", cursor) as resumed_watcher:
            assert resumed_watcher.wait_for_path("/shows/last/manifest.json")
        check_promise(resumed_watcher.list_changes() == live_watcher.list_changes(),
                      f"the resumed watch printed {resumed_watcher.list_changes()}, and the live one {live_watcher.list_changes()}")


run_case(check_resumed_watch)
