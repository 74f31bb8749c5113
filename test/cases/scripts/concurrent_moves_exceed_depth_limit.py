#!/usr/bin/env python3
"""F26: directory moves at two sites, each within the depth limit, together nest 1,200 directories. With --control they run one after another."""
from concurrent.futures import ThreadPoolExecutor
from limits_helpers import *

CHAIN = "/d" * 399
ROUND_TRIPS = dict(lon=dict(van=400, mum=400, bucket=6), van=dict(mum=400, bucket=6), mum=dict(bucket=6))


def check_depth():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, round_trip_ms=ROUND_TRIPS) as cluster, ThreadPoolExecutor(1 if IS_CONTROL else 2) as pool:
        lon, van = cluster.get_mount("lon"), cluster.get_mount("van")
        subprocess.run(["mkdir", "-p", lon + "/outer" + CHAIN], check=True)
        subprocess.run(["mkdir", "-p", van + "/show/middle" + CHAIN, van + "/show/inner" + CHAIN], check=True)
        os.mkdir(lon + "/shows")
        cluster.run_cli("sync", lon)
        os.rename(lon + "/show", lon + "/shows/show")
        cluster.run_cli("sync", van)

        def move_directory(source, destination):
            if IS_CONTROL:
                cluster.run_cli("sync", lon)
            return time_call(os.rename, source, destination)[0]

        errors = list(pool.map(move_directory, [van + "/shows/show/inner", lon + "/shows"], [f"{van}/shows/show/middle{CHAIN}/inner", f"{lon}/outer{CHAIN}/shows"]))
        cluster.run_cli("sync", lon)
        deepest = f"/outer{CHAIN}/shows/show/middle{CHAIN}/inner{CHAIN}"
        check_promise(not os.path.isdir(lon + deepest), f"the moves gave {errors}, and a directory is at depth {deepest.count('/')}")


run_case(check_depth)
