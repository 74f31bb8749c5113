#!/usr/bin/env python3
# Expected to fail.
"""G16, G1: with two sites and a bucket, the loss of one site fails every save in the survivor's own directories.

The control has a third site.
"""
import os
from cluster import *
from meta_helpers import *

TWO_SITES = dict(sites=["lon", "van"], round_trip_ms=dict(lon=dict(van=160, bucket=90), van=dict(bucket=80)))


def check_survivor():
    with Cluster(mount_count=1, **({} if IS_CONTROL else TWO_SITES)) as cluster:
        directory = cluster.get_mount("lon") + "/lon"
        os.mkdir(directory)
        write_file(directory + "/frame.1", os.urandom(200_000))
        cluster.run_dev("kill", "van")
        error, duration = call_timed(write_file, directory + "/frame.2", os.urandom(200_000))
        check_promise(not error, f"only van is down, and a save in lon's own directory gave '{describe_error(error)}' after {duration:.0f} s")


run_case(check_survivor)
