#!/usr/bin/env python3
"""G2, R5: the rename of a directory out of `durability: site` waits for no second site if its new path is the root of a nested global rule.

The loss of the site then loses the published frames. With --control the new path is one level below that root."""
from cluster import *


def check_rename():
    with Cluster(mount_count=1) as cluster:
        shot, surviving_shot = (cluster.get_mount(site) + "/work/sh010" for site in ("van", "lon"))
        cluster.apply_policy([dict(match="/work/**", durability="site"), dict(match="/work/*/publish/**", durability="global")])
        os.makedirs(shot + "/render")
        destination, frame = "/publish", os.urandom(200_000)
        if IS_CONTROL:
            os.mkdir(shot + destination)
            destination += "/v001"
        write_file(shot + "/render/beauty.1001.exr", frame)
        cluster.run_cli("sync", surviving_shot)
        for site in ("lon", "mum"):
            cluster.run_dev("partition", "van", site)
        try:
            os.rename(shot + "/render", shot + destination)
        except OSError as error:
            return f"the rename failed: {error.strerror}"
        cluster.run_dev("kill", "van")
        results = {}
        for directory in (destination, "/render"):
            try:
                results[directory] = read_file(f"{surviving_shot}{directory}/beauty.1001.exr") == frame
            except OSError as error:
                results[directory] = error.strerror
        check_promise(results[destination] is True, f"the rename succeeded, but after the loss of van reading the frame gives {results}")


run_case(check_rename)
