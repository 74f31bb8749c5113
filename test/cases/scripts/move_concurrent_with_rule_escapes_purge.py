#!/usr/bin/env python3
"""R10, R12: a move into a confined tree, by a site that has not yet received the rule, leaves the bytes in the mount caches of an excluded site.

van is cut off for a few seconds. Its rename waits, and succeeds after the cut. With --control the rename precedes the cut."""
from concurrent.futures import ThreadPoolExecutor
from limits_helpers import *


def check_purge():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster, ThreadPoolExecutor() as pool:
        van, mum, marker = cluster.get_mount("van"), cluster.get_mount("mum"), os.urandom(32)
        os.makedirs(van + "/show/work/sh010")
        os.mkdir(van + "/show/finale")
        write_file(van + "/show/work/sh010/edit.mov", marker * 100_000)
        cluster.run_cli("sync", mum)
        read_file(mum + "/show/work/sh010/edit.mov")
        move_shot = lambda: os.rename(van + "/show/work/sh010", van + "/show/finale/sh010")
        if IS_CONTROL:
            move_shot()
        time.sleep(3)
        cluster.run_dev("partition", "van")
        move = pool.submit((lambda: None) if IS_CONTROL else move_shot)
        cluster.apply_policy([dict(match="/show/finale/**", confine_to=["lon", "van"])])
        time.sleep(4)
        cluster.run_dev("heal")
        try:
            move.result()
        except OSError as error:
            assert error.errno == errno.EXDEV
            return "the move was refused"
        cluster.run_cli("wait", van + "/show/finale", "--timeout", "90s")
        time.sleep(5)
        assert time_call(read_file, mum + "/show/finale/sh010/edit.mov")[0] == "EACCES"
        holders = list_holders(cluster, cluster.get_data_directory("mum-*"), marker)
        check_promise(not holders, f"`wait` returned and status is {get_site_status(cluster, 'mum')}, but {holders} contain the confined file")


run_case(check_purge)
