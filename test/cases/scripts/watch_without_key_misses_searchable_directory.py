#!/usr/bin/env python3
"""C9: a watch without a key misses its tree when an ancestor becomes searchable, and reveals the names in a search-only directory below it.

With --control that directory has mode 0755."""
from cluster import *
from clients_helpers import *


def check_delivery():
    with Cluster(mount_count=1) as cluster:
        shows, pattern = cluster.get_mount("lon") + "/shows", ("--match", "**/manifest.json")
        os.makedirs(shows + "/vendor/sh010")
        with Watcher(cluster, shows, *pattern, **WITHOUT_KEY) as outer, Watcher(cluster, shows + "/vendor/sh010", *pattern, **WITHOUT_KEY) as inner:
            os.chmod(shows + "/vendor", 0o700)
            write_file(shows + "/vendor/sh010/manifest.json", b"{}")
            time.sleep(0.5)
            os.chmod(shows + "/vendor", 0o755 if IS_CONTROL else 0o711)
            os.mkdir(shows + "/vendor/sh020")
            write_file(shows + "/vendor/sh020/manifest.json", b"{}")
            write_file(shows + "/manifest.json", b"{}")
            assert outer.wait_for_path("/shows/manifest.json")
            check_promise(inner.wait_for_path("/shows/vendor/sh010/manifest.json"), f"sh010 became listable, but its events are {inner.list_changes()}")
        check_promise(IS_CONTROL or len(outer.list_changes()) == 1, f"vendor cannot be listed, but the events are {outer.list_changes()}")


run_case(check_delivery)
