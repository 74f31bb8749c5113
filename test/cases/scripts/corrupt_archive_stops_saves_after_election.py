#!/usr/bin/env python3
"""G16, S18: the only site cannot save after an election if the newest segment of its archive is truncated. --control truncates nothing."""
import glob
from meta_helpers import *
from operator_helpers import *
from event_helpers import wait_for_site_field


def check_save():
    with Cluster(mount_count=1, volume_nodes=2, **ONE_SITE) as cluster:
        write_file(cluster.get_mount("lon") + "/manifest", b"saved")
        cluster.run_dev("kill", wait_for_site_field(cluster, "lon", "leader"))
        path = min(glob.glob(cluster.get_data_directory("bucket") + "/objects/shotfs/archive-v1/1/log/*"))
        if not IS_CONTROL:
            write_file(path, read_file(path)[:-1])
        error, duration = call_timed(write_file, cluster.get_mount("lon") + "/later", b"later")
        check_promise(not error, f"a save gave '{describe_error(error)}' after {duration:.0f} s")


run_case(check_save)
