#!/usr/bin/env python3
"""S14: the only site starts once with its disks unmounted. Restarted one at a time on the right disks, its meta nodes delete the only namespace."""
from operator_helpers import *


def check_rolling_remount():
    with Cluster(mount_count=1, **ONE_SITE) as cluster:
        names, meta_names = list_node_names(cluster, "lon"), list_node_names(cluster, "lon", "meta")
        cluster.run_dev("kill", "lon")  # Creates a new cluster without a bucket.
        cluster.run_dev("kill", "bucket")
        erase_disks(cluster, names + ["lon-mount-1"])
        remove_location_from_config(cluster, "bucket")
        start_nodes(cluster, names)
        wait_until_healthy(cluster)
        cluster.run_dev("start", "lon-mount-1")
        cluster.apply_policy([{"match": "/**", "durability": "site"}])
        shot = cluster.get_mount("lon") + "/shot"
        frames = write_frames(shot, 10)
        time.sleep(2)  # The volumes' stamps cover the saves.
        cluster.run_dev("kill", "lon")
        get_disk = lambda name: f"{cluster.work_directory}/disk-{name}"
        for name in names:
            os.rename(cluster.get_data_directory(name), get_disk(name))
        start_nodes(cluster, names)
        wait_until_healthy(cluster)

        if IS_CONTROL:  # All nodes stop before the first disk returns.
            stop_nodes(cluster, names)
        for name in meta_names + [name for name in names if name not in meta_names]:
            stop_nodes(cluster, [name])
            erase_disks(cluster, [name])
            os.rename(get_disk(name), cluster.get_data_directory(name))
            cluster.run_dev("start", name, check=False)
            if name in meta_names and not IS_CONTROL:
                poll_until(lambda: not get_status(cluster)["problems"], 8, 0.5)
                time.sleep(2)

        cluster.run_dev("kill", "lon")
        start_nodes(cluster, names)
        is_healthy = poll_until(lambda: not get_status(cluster)["problems"], 15, 0.5)
        contents = {name: os.listdir(cluster.get_data_directory(name)) for name in meta_names}
        check_promise(is_healthy, f"with every original disk mounted and all nodes restarted, the site does not serve: {get_status(cluster)['problems'][:2]}; "
                                  f"the meta directories contain {contents}")
        restart_mount(cluster, "lon")
        failures = list_unreadable_files(shot, frames)
        check_promise(not failures, f"{len(failures)} of {len(frames)} saved frames are gone: {failures[:2]}")


run_case(check_rolling_remount)
