#!/usr/bin/env python3
# Expected to fail.
"""C9, B3: `watch` prints nothing for a save through a watched path once the file has a newer hard link elsewhere, as after `cp -al`."""
import os, subprocess
from cluster import *
from clients_helpers import *


def check_hard_link():
    with Cluster(mount_count=1) as cluster:
        root = cluster.get_mount("lon")
        os.makedirs(f"{root}/shows/sh010")
        write_file(f"{root}/shows/sh010/manifest.json", b"version 1")
        subprocess.run(["cp", "-a" if IS_CONTROL else "-al", f"{root}/shows", f"{root}/snapshot"], check=True, timeout=60)
        with Watcher(cluster, f"{root}/shows", "--match", "**/manifest.json") as watcher:
            write_file(f"{root}/shows/sh010/manifest.json", b"version 2")
            write_file(f"{root}/shows/manifest.json", b"end marker")
            assert watcher.wait_for_path("/shows/manifest.json")
        check_promise(("saved", "/shows/sh010/manifest.json") in watcher.list_changes(),
                      f"/shows/sh010/manifest.json was saved through that path, but a watch of /shows printed only {watcher.list_changes()}")


run_case(check_hard_link)
