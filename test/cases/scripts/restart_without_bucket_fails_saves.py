#!/usr/bin/env python3
# Expected to fail.
"""G16: all meta nodes of one of two sites crash and restart while the bucket is down. Its saves fail until the bucket returns.

With --control they stop in order."""
from operator_helpers import *
from meta_helpers import *


def check_saves():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, **TWO_SITES) as cluster:
        shot = cluster.get_mount("lon") + "/shot"
        write_frames(shot, 1)
        wait_until_healthy(cluster)
        cluster.run_dev("kill", "bucket")
        if IS_CONTROL:
            stop_nodes(cluster, ["lon-meta-1"])
        else:
            cluster.run_dev("kill", "lon-meta-1")
        cluster.run_dev("start", "lon-meta-1")
        error, duration = call_timed(write_file, shot + "/note", b"note")
        cluster.run_dev("start", "bucket")
        wait_until(lambda: not call_timed(write_file, shot + "/later", b"later")[0], 60, 0.5)
        check_promise(not error, f"van is up, and a save at lon gave '{describe_error(error)}' after {duration:.0f} s")


run_case(check_saves)
