#!/usr/bin/env python3
# Expected to fail.
"""R5, F18: in a healthy cluster, renaming a directory out of `durability: site` fails if it has two names of one file."""
from storage_helpers import *


def check_rename():
    with Cluster(mount_count=1) as cluster:
        lon = cluster.get_mount("lon")
        cluster.apply_policy([dict(match="/scratch/**", durability="site")])
        os.makedirs(lon + "/scratch/v001")
        os.mkdir(lon + "/shots")
        write_file(lon + "/scratch/v001/hold.1001.exr", os.urandom(200_000))
        (shutil.copyfile if IS_CONTROL else os.link)(lon + "/scratch/v001/hold.1001.exr", lon + "/scratch/v001/hold.1002.exr")
        error, duration = time_call(os.rename, lon + "/scratch/v001", lon + "/shots/v001")
        check_promise(error in (None, "EXDEV"), f"rename failed with {error} after {duration:.1f} s")


run_case(check_rename)
