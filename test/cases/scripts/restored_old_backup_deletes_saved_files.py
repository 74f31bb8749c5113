#!/usr/bin/env python3
# Variant: --site-add
"""O14, G2, S14: a site that is restored with --restored from an older backup serves that backup, and deletes every later file from its volumes and the bucket.

By default the only site's backup was taken under 0.1.0, and one of its five meta nodes stays down after the restore.
With --site-add the backup predates the second site, which is unreachable for a while after the restore.
"""
import glob, sys
from operator_helpers import *

ADDS_SITE = "--site-add" in sys.argv


def change_cluster(cluster):
    if ADDS_SITE:
        start_nodes(cluster, add_site_to_config(cluster, "van", 2))
        edit_config(cluster, lambda text: text.replace("links:\n", "links:\n  - between: [lon, van]\n    round_trip: 160ms\n"))
        cluster.run_cli("site", "add", "van")
        for name in list_node_names(cluster, "lon", "meta", "volume", "mount"):
            stop_nodes(cluster, [name])
            start_nodes(cluster, [name])
            wait_until(lambda: get_node_states(cluster).get(name, "ready") == "ready", 60, 0.3)
    else:
        upgrade_together(cluster)
    wait_until_healthy(cluster)


def check_restore():
    with Cluster(mount_count=1, meta_nodes=3 if ADDS_SITE else 5, binary=BINARY if ADDS_SITE else RELEASE_BINARY, **ONE_SITE) as cluster:
        shot = cluster.get_mount("lon") + "/shot"
        count_objects = lambda: len(glob.glob(cluster.get_data_directory("bucket") + "/objects/shotfs/chunks-v2/*/*"))
        old_frames = write_frames(shot, 5)
        back_up_meta_nodes(cluster, "lon")
        change_cluster(cluster)
        if IS_CONTROL:  # The backup is taken after the change.
            back_up_meta_nodes(cluster, "lon")
        frames = write_frames(shot, 20)  # Renders the first five again.
        time.sleep(3)
        initial_count = count_objects()

        # The steps of "Restore a site".
        cluster.run_dev("kill", "lon")
        restore_meta_disks(cluster, "lon")
        if ADDS_SITE:
            cluster.run_dev("partition", "lon", "van")
        start_nodes(cluster, [name for name in list_node_names(cluster, "lon") if ADDS_SITE or name != "lon-meta-1"], "--restored")
        violations = []
        if poll_until(lambda: get_node_states(cluster)["lon-meta-2"] == "ready", 15, 1):
            restart_mount(cluster, "lon")
            if read_file(shot + "/frame.0000.exr") == old_frames["frame.0000.exr"]:
                violations.append("lon served the frame from before the re-render")
        poll_until(lambda: count_objects() <= len(old_frames), 70, 1)  # Each volume first sweeps the bucket a minute after its start.
        final_count = count_objects()

        # The operator repairs everything, and recovers the present namespace.
        cluster.run_dev("heal")
        cluster.run_dev("kill", "lon")
        erase_disks(cluster, list_node_names(cluster, "lon", "meta"))
        start_nodes(cluster, list_node_names(cluster, "lon"), "--restored")
        if not ADDS_SITE:
            cluster.run_cli("site", "rebuild", "lon")
        poll_until(lambda: get_node_states(cluster)["lon-meta-2"] == "ready", 30, 1)
        restart_mount(cluster, "lon")
        if failures := list_unreadable_files(shot, frames):
            violations.append(f"the bucket went from {initial_count} to {final_count} chunks, and {len(failures)} of {len(frames)} saved frames are lost: {failures[:2]}")
        check_promise(not violations, "; ".join(violations))


run_case(check_restore)
