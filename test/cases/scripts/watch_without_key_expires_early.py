#!/usr/bin/env python3
# Expected to fail.
"""C9, C10: under `keep_versions: 0`, a watch without a key refuses a recent cursor once a removed directory has expired. --control has a key."""
from clients_helpers import *
from limits_helpers import *


def check_resumed_watch():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster:
        shows, options = cluster.get_mount("lon") + "/shows", {} if IS_CONTROL else WITHOUT_KEY
        cluster.apply_policy([dict(match="/shows/**", keep_versions=0)])
        os.makedirs(shows + "/sh010")
        write_file(shows + "/sh010/manifest.json", b"{}")
        cursor = Watcher(cluster, shows, **options).stop()
        shutil.rmtree(shows + "/sh010")

        def is_removal_missed():
            with Watcher(cluster, shows, "--cursor", cursor, **options) as resumed:
                has_removal = lambda: ("removed", "/shows/sh010/manifest.json") in resumed.list_changes()
                poll_until(lambda: has_removal() or resumed.process.poll() is not None, 15)
            return not has_removal()

        check_promise(not poll_until(is_removal_missed, 45, 1), "a cursor of under a minute no longer gives the removal")


run_case(check_resumed_watch)
