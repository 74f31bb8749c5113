#!/usr/bin/env python3
"""R10: at an excluded site, a new file in a confined tree is refused only at close, and the mount keeps its bytes while the site is `enforced`.

With --control the file exists, so its open is refused."""
from limits_helpers import *


def check_refused_save():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster:
        lon, mum, marker = cluster.get_mount("lon"), cluster.get_mount("mum"), os.urandom(32)
        os.mkdir(lon + "/finale")
        write_file(lon + "/finale/old.mov", b"frame")
        cluster.apply_policy([dict(match="/finale/**", confine_to=["lon", "van"])])
        cluster.run_cli("wait", lon + "/finale", "--timeout", "60s")
        error, _ = time_call(write_file, mum + ("/finale/old.mov" if IS_CONTROL else "/finale/new.mov"), marker * 100_000)
        time.sleep(5)
        holders = list_holders(cluster, cluster.get_data_directory("mum-*"), marker)
        check_promise(not holders, f"the save gave {error} and status is {get_site_status(cluster, 'mum')}, but {holders} contain its bytes")


run_case(check_refused_save)
