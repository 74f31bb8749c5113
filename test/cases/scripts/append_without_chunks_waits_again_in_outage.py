#!/usr/bin/env python3
"""G9: at a cut-off site that does not hold a file, each append to it waits for another save_timeout.

With --control the site holds the file."""
from storage_helpers import *

SAVE_TIMEOUT = 10


def check_append():
    with Cluster(mount_count=1, meta_nodes=1) as cluster:
        edit_config(cluster, lambda text: text + f"save_timeout: {SAVE_TIMEOUT}s\n")
        path = cluster.get_mount("van") + "/cache.bin"
        write_file(cluster.get_mount("van" if IS_CONTROL else "lon") + "/cache.bin", os.urandom(MEBIBYTE))
        cluster.run_cli("sync", cluster.get_mount("van"))
        if not IS_CONTROL and "van" in list_locations(cluster, path):
            raise RuntimeError("van holds the file")
        cluster.run_dev("partition", "van")
        # A close fails at once when the outage has lasted for save_timeout.
        wait_until(lambda: time_call(write_file, cluster.get_mount("van") + "/note", b"note")[1] < 2, 60, 0)
        durations = []
        while len(durations) < 3:
            error, duration = time_call(write_file, path, b"line\n", os.O_APPEND)
            check_promise(error is not None, "an append succeeded at a cut-off site")
            durations.append(round(duration, 1))
        # The bug delays every append, so the shortest decides and a stall of the host does not.
        check_promise(min(durations) < SAVE_TIMEOUT / 2, f"the appends failed after {durations} s")
        return f"the appends failed after {durations} s"


run_case(check_append)
