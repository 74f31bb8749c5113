#!/usr/bin/env python3
# Expected to fail.
"""S14, G2, G16: one site that starts on another cluster's meta directories stops the healthy site, and replaces its namespace for good.

By default van has no mounts, and so no records of its own. With --trimmed it has, and the other cluster first
runs for 11 minutes, until its streams are trimmed as those of any cluster in use are.
"""
import sys, tempfile
from operator_helpers import *

IS_TRIMMED = "--trimmed" in sys.argv


def start_mount(cluster):
    """Mounts lon in a cluster that has no mounts, and returns the process."""
    cluster.run_cli("cert", "issue", "lon-farm", "--site", "lon")
    os.makedirs(cluster.get_mount("lon"), exist_ok=True)
    command = [cluster.binary, "mount", cluster.get_mount("lon"), "--name", "lon-farm", "--cache-dir", tempfile.mkdtemp(dir=cluster.work_directory)]
    process = subprocess.Popen(command, env=cluster.env, stderr=subprocess.DEVNULL)
    if not wait_until(lambda: os.path.ismount(cluster.get_mount("lon")), 20):
        process.kill()
        raise RuntimeError("lon is not mounted after 20 s")
    return process


def run_with_mount(cluster, action):
    if IS_TRIMMED:
        restart_mount(cluster, "lon")
        return action(cluster.get_mount("lon") + "/shot")
    process = start_mount(cluster)
    try:
        return action(cluster.get_mount("lon") + "/shot")
    finally:
        process.terminate()
        process.wait()


def check_foreign_meta_disks():
    with tempfile.TemporaryDirectory() as foreign_disks:
        with Cluster(mount_count=1, **TWO_SITES) as other:
            write_frames(other.get_mount("lon") + "/other_show", 60, size=100)
            write_frames(other.get_mount("van") + "/other_lighting", 10, size=100)
            time.sleep(645 if IS_TRIMMED else 0)
            names = list_node_names(other, "van", "meta")
            stop_nodes(other, ["van-mount-1"])
            stop_nodes(other, names)
            for name in names:
                copy_directory(other.get_data_directory(name), f"{foreign_disks}/{name}")

        with Cluster(mount_count=1 if IS_TRIMMED else 0, **TWO_SITES) as cluster:
            frames = run_with_mount(cluster, lambda shot: write_frames(shot, 10))
            stop_nodes(cluster, names)
            if not IS_CONTROL:  # A wrong data_directory, or the wrong disks.
                edit_config(cluster, lambda text: text.replace("data/van-meta-", foreign_disks + "/van-meta-"))
            start_nodes(cluster, names)
            time.sleep(20)
            lon_state = get_node_states(cluster)["lon-meta-1"]

            # The remedy of docs/operations.md: "Correct it and restart the meta nodes."
            stop_nodes(cluster, names)
            edit_config(cluster, lambda text: text.replace(foreign_disks + "/van-meta-", "data/van-meta-"))
            start_nodes(cluster, names)
            is_healthy = wait_until(lambda: not get_status(cluster)["problems"], 30, 1)
            copying_nodes = [name for name in cluster.list_nodes() if b"copied the state of a peer" in read_file(f"{cluster.directory}/logs/{name}.log")]
            check_promise(is_healthy, f"{copying_nodes} replaced their namespaces; 30 s after the correction: {get_status(cluster)['problems']}")
            failures = run_with_mount(cluster, lambda shot: list_unreadable_files(shot, frames))
            check_promise(not failures, f"saved frames are unreadable: {failures}")
            check_promise(lon_state == "ready", f"lon was {lon_state!r} while van ran on the wrong directories")


run_case(check_foreign_meta_disks)
