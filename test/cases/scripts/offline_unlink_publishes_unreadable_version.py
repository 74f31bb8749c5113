#!/usr/bin/env python3
"""B11, G3, O11: an offline save of a hard-linked file reaches other sites without its bytes, if the offline site has removed its own name of it.

van saves /shot/frame, which is also lon's /pub/frame, in offline mode, and removes /shot/frame. It then starts with its
volume disks unmounted while the link is back. --control keeps the name, and the drain then waits for the disks.
"""
from operator_helpers import *
from meta_helpers import *
from event_helpers import wait_for_partition


def check_published_name():
    with Cluster(mount_count=1, **TWO_SITES) as cluster:
        lon, van, volumes = cluster.get_mount("lon"), cluster.get_mount("van"), list_node_names(cluster, "van", "volume")
        os.mkdir(lon + "/pub")
        sync_sites(cluster, "van")
        os.mkdir(van + "/shot")
        write_file(van + "/shot/frame", b"old")
        os.link(van + "/shot/frame", van + "/pub/frame")
        cluster.run_dev("partition", "van")
        wait_for_partition(cluster, "van")
        cluster.run_cli("site", "offline", "van")
        write_file(van + "/shot/frame", os.urandom(300_000))
        if not IS_CONTROL:
            os.unlink(van + "/shot/frame")
        cluster.run_dev("kill", "van")
        cluster.run_dev("heal")
        for name in volumes:
            os.rename(cluster.get_data_directory(name), f"{cluster.work_directory}/disk-{name}")
        start_nodes(cluster, list_node_names(cluster, "van"))
        poll_until(lambda: os.stat(lon + "/pub/frame").st_size != 3, 25, 0.5)
        error, _ = call_timed(read_file, lon + "/pub/frame")
        check_promise(not error, f"lon shows a version of {os.stat(lon + '/pub/frame').st_size} bytes, whose read gives: {describe_error(error)}")


run_case(check_published_name)
