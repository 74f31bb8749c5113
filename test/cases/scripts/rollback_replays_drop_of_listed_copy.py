#!/usr/bin/env python3
"""O14: lon drops its instance of a frame and later fetches it again. Its machines then return to a snapshot from before the drop.
The audit after the recovery confirms the snapshot's copy, and the recovered drop then deletes it. The namespace still lists it.

With --control lon never drops that instance."""
import http.client
from operator_helpers import *
from meta_helpers import *


def count_queued_deletions(cluster, name):
    connection = http.client.HTTPConnection(cluster.list_nodes()[name]["metrics_address"])
    connection.request("GET", "/metrics")
    return float(re.search(rb"(?m)^shotfs_collector_queued_deletions\S* (\S+)", connection.getresponse().read())[1])


def check_instance():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2) as cluster:
        shot, names = cluster.get_mount("lon") + "/shot", list_node_names(cluster, "lon")

        def evict_frames(pattern):
            cluster.apply_policy([dict(match="/shot/**", place_on="van"), dict(match=f"/shot/{pattern}", place_on="mum", evict_origin=True),
                                  *([] if pattern == "*" else [dict(match="/shot/frame.*", place_on="lon")])])
            for site in ("van", "lon"):
                cluster.run_cli("wait", cluster.get_mount(site) + "/shot", "--timeout", "90s")

        write_frames(shot, 3)
        write_frames(shot, 1, prefix="evicted")  # Its deletion shows the progress of the queue.
        sync_sites(cluster, "van")
        wait_until_healthy(cluster)
        cluster.run_dev("pause", "lon")
        copy_data_directories(cluster, names)
        for name in names:
            copy_directory(f"{cluster.directory}/state/{name}", f"{cluster.work_directory}/state-{name}")
        cluster.run_dev("resume", "lon")
        if not IS_CONTROL:
            evict_frames("*")
        evict_frames("evicted.*")
        cluster.run_dev("kill", "lon")
        restore_data_directories(cluster, names)
        for name in names:
            copy_directory(f"{cluster.work_directory}/state-{name}", f"{cluster.directory}/state/{name}")
        cluster.run_dev("partition", "lon", "bucket")  # lon deletes nothing until it has read the bucket's stamp.
        cluster.run_dev("start", "lon")
        wait_until(lambda: count_queued_deletions(cluster, "lon-meta-1") > 0, 90, 0.5)
        cluster.run_cli("wait", shot, "--timeout", "90s")  # For the audit.
        cluster.run_dev("heal")
        wait_until(lambda: count_queued_deletions(cluster, "lon-meta-1") == 0, 90, 0.5)
        wait_until_healthy(cluster)
        result = cluster.run_cli("fsck", check=False)
        check_promise(result.returncode == 0, f"status has no problem, and fsck reports: {result.stdout}")


run_case(check_instance)
