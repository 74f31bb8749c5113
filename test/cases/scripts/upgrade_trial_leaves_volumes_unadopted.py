#!/usr/bin/env python3
"""U1, U2: volumes that tried the new release and returned to 0.1.0 never free space after the real upgrade."""
from operator_helpers import *


def try_new_release(cluster, names):
    """Runs the volumes called names with this build until they have sampled their stores."""
    stop_nodes(cluster, names)
    cluster.binary = BINARY
    start_nodes(cluster, names)
    wait_until(lambda: all(os.path.exists(cluster.get_data_directory(name) + "/chunks/stamp-v1") for name in names), 30)
    stop_nodes(cluster, names)
    cluster.binary = RELEASE_BINARY
    start_nodes(cluster, names)
    wait_until(lambda: all(get_node_states(cluster)[name] == "ready" for name in names), 30, 0.3)


def check_upgrade_after_trial():
    with Cluster(mount_count=1, binary=RELEASE_BINARY, **ONE_SITE) as cluster:
        cluster.apply_policy([dict(match="/**", keep_versions=0)])
        root = cluster.get_mount("lon")
        get_stored_bytes = lambda: get_site_status(cluster, "lon")["stored_bytes"]
        write_frames(root + "/old_show", 20)
        if not IS_CONTROL:
            try_new_release(cluster, ["lon-volume-1", "lon-volume-2"])
        shutil.rmtree(root + "/old_show")
        if not poll_until(lambda: get_stored_bytes() == 0, 60, 1):
            raise RuntimeError("0.1.0 did not free the deleted files within 60 s")
        time.sleep(3)  # The deletion queue is trimmed.
        write_frames(root + "/new_show", 20)
        upgrade_together(cluster)
        shutil.rmtree(root + "/new_show")
        check_promise(poll_until(lambda: get_stored_bytes() == 0, 40, 1),
                      f"40 s after every file was deleted the volumes store {get_stored_bytes()} bytes; problems: {get_status(cluster)['problems']}")


run_case(check_upgrade_after_trial)
