#!/usr/bin/env python3
# Expected to fail.
"""F26: lon moves a tree down to the depth limit before it learns of van's mkdir in that tree. With --control lon syncs first."""
from limits_helpers import *

CHAIN = "/d" * 1021
ROUND_TRIPS = dict(lon=dict(van=1000, mum=2, bucket=6), van=dict(mum=1000, bucket=6), mum=dict(bucket=6))


def check_depth():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, round_trip_ms=ROUND_TRIPS) as cluster:
        lon, van = cluster.get_mount("lon"), cluster.get_mount("van")
        subprocess.run(["mkdir", "-p", lon + "/outer" + CHAIN, lon + "/shows"], check=True)
        cluster.run_cli("sync", van)
        os.mkdir(van + "/shows/show")
        cluster.run_cli("sync", lon)
        destination = os.open(f"{lon}/outer{CHAIN}", os.O_DIRECTORY)
        os.mkdir(van + "/shows/show/shot")
        if IS_CONTROL:
            cluster.run_cli("sync", lon)
        error = time_call(lambda: os.rename(lon + "/shows", "shows", dst_dir_fd=destination))[0]
        os.close(destination)
        cluster.run_cli("sync", lon)
        check_promise(not os.path.isdir(f"{lon}/outer{CHAIN}/shows/show/shot"), "a directory is at depth 1,025")
        return f"the move gave {error}"


run_case(check_depth)
