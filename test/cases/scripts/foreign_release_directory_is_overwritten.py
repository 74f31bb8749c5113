#!/usr/bin/env python3
# Variant: --shorter
# Variant: --unstamped
"""S14: a site that starts on the meta directories of another cluster, which runs 0.1.0, overwrites them with a peer's state.

The other cluster has one site, so no peer finds a wrong position of its own stream in them, as if that were trimmed.
With --shorter it has fewer records than this cluster. With --unstamped no store of this cluster has a stamp that identifies it,
as for up to a second after its first record. --control keeps the right directories.
"""
import glob
from operator_helpers import *

FOREIGN_FRAME_COUNT, FRAME_COUNT = (1, 40) if "--shorter" in sys.argv else (60, 1)


def remove_stamps(cluster):
    volumes = list_node_names(cluster, "lon", "volume")
    stop_nodes(cluster, volumes)
    erase_disks(cluster, volumes)
    erase_state_directories(cluster, volumes)
    for path in glob.glob(cluster.get_data_directory("bucket") + "/**/stamps-v1/1", recursive=True):
        os.remove(path)
    start_nodes(cluster, volumes)


def check_foreign_directories():
    with Cluster(mount_count=1, binary=RELEASE_BINARY, **ONE_SITE) as other:
        frames = write_frames(other.get_mount("lon") + "/other_show", FOREIGN_FRAME_COUNT, size=100)
        names = list_node_names(other, "lon", "meta")
        stop_nodes(other, ["lon-mount-1"])
        stop_nodes(other, names)
        with Cluster(mount_count=1, **TWO_SITES) as cluster:
            write_frames(cluster.get_mount("lon") + "/shot", FRAME_COUNT, size=100)
            stop_nodes(cluster, ["lon-mount-1", "van-mount-1"])
            stop_nodes(cluster, names)
            if "--unstamped" in sys.argv:
                remove_stamps(cluster)
            if not IS_CONTROL:
                edit_config(cluster, lambda text: text.replace("data/lon-meta-", other.get_data_directory("lon-meta-")))
            start_nodes(cluster, names)
            has_copied = poll_until(lambda: any(b"copied the state of a peer" in read_file(f"{cluster.directory}/logs/{name}.log") for name in names), 10)
        check_promise(not has_copied, "lon copied van's state into the other cluster's directories")
        start_nodes(other, names)
        restart_mount(other, "lon")
        failures = list_unreadable_files(other.get_mount("lon") + "/other_show", frames)
        check_promise(not failures, f"the other cluster's frames are unreadable: {failures}")


run_case(check_foreign_directories)
