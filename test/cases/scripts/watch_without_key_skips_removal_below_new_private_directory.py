#!/usr/bin/env python3
"""C9: a resumed watch without a key skips the removal of a manifest if a new directory of mode 0700 has its directory's path just then.

`rm -r sh010; cp -a new sh010` has that state during the copy. With --control the new directory has mode 0755."""
from cluster import *
from clients_helpers import *


def check_removal():
    with Cluster(mount_count=1) as cluster:
        shows = cluster.get_mount("lon") + "/shows"
        os.makedirs(shows + "/sh010/v001")
        with Watcher(cluster, shows, "--match", "**/manifest.json", **WITHOUT_KEY) as watcher:
            write_file(shows + "/sh010/v001/manifest.json", b"{}")
            assert watcher.wait_for_path("/shows/sh010/v001/manifest.json")
        shutil.rmtree(shows + "/sh010")
        os.mkdir(shows + "/sh010", 0o755 if IS_CONTROL else 0o700)
        write_file(shows + "/manifest.json", b"{}")
        with Watcher(cluster, shows, "--match", "**/manifest.json", "--cursor", watcher.events[-1]["cursor"], **WITHOUT_KEY) as watcher:
            assert watcher.wait_for_path("/shows/manifest.json")
            write_file(shows + "/sh010/manifest.json", b"{}")
            os.chmod(shows + "/sh010", 0o755)
            assert watcher.wait_for_path("/shows/sh010/manifest.json")
        check_promise(("removed", "/shows/sh010/v001/manifest.json") in watcher.list_changes(), f"the removal of v001/manifest.json is not in {watcher.list_changes()}")


run_case(check_removal)
