#!/usr/bin/env python3
"""O1, O14: volumes that are restored from a backup of 0.1.0 never free space, if most of their chunks have been deleted since."""
from operator_helpers import *


def check_volume_backup():
    with Cluster(mount_count=1, binary=RELEASE_BINARY, volume_nodes=2, **ONE_SITE) as cluster:
        cluster.apply_policy([dict(match="/**", keep_versions=0)])
        root, volumes = cluster.get_mount("lon"), list_node_names(cluster, "lon", "volume")
        write_frames(root + "/deleted", 1 if IS_CONTROL else 12)
        frames = write_frames(root + "/kept", 2)
        back_up_and_upgrade(cluster)
        shutil.rmtree(root + "/deleted")
        assert poll_until(lambda: get_site_status(cluster, "lon")["stored_bytes"] < 1_500_000, 60, 0.5), "the deleted files were not freed"
        time.sleep(3)  # The deletion queue is trimmed.
        stop_nodes(cluster, volumes)
        restore_data_directories(cluster, volumes)
        start_nodes(cluster, volumes)
        is_adopted = lambda path: os.path.exists(path) and b"streamIds" in read_file(path)
        are_adopted = poll_until(lambda: all(is_adopted(cluster.get_data_directory(name) + "/chunks/stamp-v1") for name in volumes), 40, 0.5)
        check_promise(are_adopted, f"the volumes are not adopted after 40 s: {get_status(cluster)['problems']}")
        wait_until_healthy(cluster)
        restart_mount(cluster, "lon")
        failures = list_unreadable_files(root + "/kept", frames)
        check_promise(not failures, f"saved frames are unreadable: {failures}")


run_case(check_volume_backup)
