#!/usr/bin/env python3
"""B3, F18: after a publish by RENAME_EXCHANGE, the last event of `watch` for the new manifest is `removed`.

With --control two plain renames swap the same directories."""
import ctypes
from cluster import *
from clients_helpers import *

AT_FDCWD, RENAME_EXCHANGE = -100, 2


def check_exchange():
    with Cluster(mount_count=1) as cluster:
        root = cluster.get_mount("lon")
        staged, published = root + "/staging/sh010", root + "/shows/sh010"
        for directory in (staged, published):
            os.makedirs(directory)
            write_file(directory + "/manifest.json", directory.encode())
        os.chmod(root + "/staging", 0o700)
        with Watcher(cluster, root + "/shows", "--match", "**/manifest.json") as watcher, \
                Watcher(cluster, root, "--match", "**/manifest.json", **WITHOUT_KEY) as user_watcher:
            if IS_CONTROL:
                os.rename(published, staged + ".old")
                os.rename(staged, published)
            else:
                assert ctypes.CDLL(None).renameat2(AT_FDCWD, staged.encode(), AT_FDCWD, published.encode(), RENAME_EXCHANGE) == 0
            write_file(root + "/shows/manifest.json", b"{}")
            assert watcher.wait_for_path("/shows/manifest.json") and user_watcher.wait_for_path("/shows/manifest.json")
        assert read_file(published + "/manifest.json") == staged.encode()
        for checked in (watcher, user_watcher):
            event_types = [event_type for event_type, path in checked.list_changes() if path == "/shows/sh010/manifest.json"]
            check_promise(event_types[-1] != "removed", f"the new manifest exists, but its events are {event_types}")


run_case(check_exchange)
