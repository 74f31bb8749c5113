#!/usr/bin/env python3
# Variant: --three-volumes
"""S12, R21, G2: a site that lost every local copy of some chunks does not refetch them, so a later loss of one site destroys saved files.

By default mum has one volume, whose disk is replaced. With --three-volumes it has three, of which two are lost in turn.
"""
import sys
from operator_helpers import *
from event_helpers import wait_for_site_field

HAS_THREE_VOLUMES = "--three-volumes" in sys.argv


def replace_disk(cluster, name):
    cluster.run_dev("kill", name)
    erase_disks(cluster, [name])
    cluster.run_dev("start", name)


def check_refill():
    topology = dict(sites=["lon", "mum"], round_trip_ms=dict(lon=dict(mum=20, bucket=300), mum=dict(bucket=300)))
    with Cluster(mount_count=1, volume_nodes=3 if HAS_THREE_VOLUMES else 1, **topology) as cluster:
        frames = write_frames(cluster.get_mount("mum") + "/shot", 30)
        time.sleep(10)  # The first audit runs 5 s after the start.
        initial_bytes = wait_for_site_field(cluster, "mum", "stored_bytes")
        if HAS_THREE_VOLUMES:
            stop_nodes(cluster, ["mum-volume-3"])  # An ordinary restart, at any earlier time.
            start_nodes(cluster, ["mum-volume-3"])
            time.sleep(2)
            cluster.run_dev("kill", "mum-volume-1")
            time.sleep(10)
            replace_disk(cluster, "mum-volume-2")
            cluster.run_cli("node", "remove", "--force", "mum-volume-1")
        else:
            replace_disk(cluster, "mum-volume-1")
        if IS_CONTROL:  # fsck schedules the audit that the site omits.
            cluster.run_cli("fsck", cluster.get_mount("mum"), check=False)
        poll_until(lambda: (get_site_status(cluster, "mum")["stored_bytes"] or 0) >= initial_bytes, 40, 1)
        wait_until_healthy(cluster)
        cluster.run_cli("wait", cluster.get_mount("mum"), "--timeout", "20s")
        stored_bytes = get_site_status(cluster, "mum")["stored_bytes"]
        cluster.run_dev("kill", "lon")
        cluster.run_cli("site", "retire", "lon", "--heir", "mum", "--force")
        restart_mount(cluster, "mum")
        failures = list_unreadable_files(cluster.get_mount("mum") + "/shot", frames)
        check_promise(not failures, f"40 s after the disk was replaced, `status --check` and `wait` passed and mum stored {stored_bytes} bytes; "
                                    f"the loss of lon then destroyed {len(failures)} of {len(frames)} saved frames: {failures[:2]}")


run_case(check_refill)
