#!/usr/bin/env python3
"""R5, G3: a directory leaves `durability: site` without a second copy of the files that a cut-off site has saved in its subdirectory.

The frame is saved before the rename starts. The rename succeeds, and the loss of van then removes the frame from a path with global durability."""
from operator_helpers import *


def check_rename():
    with Cluster(mount_count=1) as cluster:
        lon, van = cluster.get_mount("lon"), cluster.get_mount("van")
        cluster.apply_policy([dict(match="/scratch/**", durability="site")])
        os.makedirs(lon + "/scratch/shot")
        os.mkdir(lon + "/final")
        cluster.run_cli("sync", van)
        time.sleep(2)
        os.mkdir(van + "/scratch/shot/render")
        cluster.run_cli("sync", lon)
        if not IS_CONTROL:
            cluster.run_dev("partition", "van")
        frames = write_frames(van + "/scratch/shot/render", 1)
        time.sleep(1)
        try:
            os.rename(lon + "/scratch/shot", lon + "/final/shot")
        except OSError as error:
            if IS_CONTROL:
                raise
            return f"the rename was refused: {error.strerror}"
        cluster.run_dev("kill", "van")
        cluster.run_cli("site", "retire", "van", "--heir", "lon", "--force")
        failures = list_unreadable_files(lon + "/final/shot/render", frames)
        check_promise(not failures, f"the rename to /final succeeded after the frame's close; after the loss of van: {failures}")


run_case(check_rename)
