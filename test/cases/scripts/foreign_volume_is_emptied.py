#!/usr/bin/env python3
# Expected to fail.
"""S14: a volume that starts on another cluster's disk deletes chunks from it, although the stamp marks the store as foreign."""
from operator_helpers import *


def get_stored_bytes(cluster, name):
    return next(node["stored_bytes"] for node in get_status(cluster)["nodes"] if node["name"] == name)


def check_foreign_disk():
    with Cluster(mount_count=3, volume_nodes=1, **ONE_SITE) as owner, Cluster(mount_count=1, **ONE_SITE) as other:
        owner.apply_policy([dict(match="/scratch/**", durability="site")])
        restart_mount(owner, "lon")  # Its lease number is then above all that the other cluster has granted.
        frames = write_frames(owner.get_mount("lon") + "/scratch", 40)
        time.sleep(3)
        initial_bytes = get_stored_bytes(owner, "lon-volume-1")
        stop_nodes(owner, ["lon-volume-1"])
        disk = owner.get_data_directory("lon-volume-1")
        if not IS_CONTROL:  # A wrong data_directory, or a swapped disk.
            stop_nodes(other, ["lon-volume-3"])
            edit_config(other, lambda text: text.replace("data/lon-volume-3", disk))
            other.run_dev("start", "lon-volume-3", check=False)
        time.sleep(20)
        problems = get_status(other)["problems"]
        stop_nodes(other, ["lon-volume-3"])
        start_nodes(owner, ["lon-volume-1"])
        restart_mount(owner, "lon")
        final_bytes = get_stored_bytes(owner, "lon-volume-1")
        failures = list_unreadable_files(owner.get_mount("lon") + "/scratch", frames)
        check_promise(not failures, f"the disk went from {initial_bytes} to {final_bytes} bytes while the other cluster reported {problems}; "
                                    f"back in its own cluster, {len(failures)} of {len(frames)} saved files are lost: {failures[:2]}")


run_case(check_foreign_disk)
