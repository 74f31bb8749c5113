#!/usr/bin/env python3
"""U1, U2: volumes that tried the new release and returned to 0.1.0 never free space after the real upgrade."""
from operator_helpers import *


def restart_nodes(cluster, names, binary):
    for name in names:
        stop_nodes(cluster, [name])
        cluster.binary = binary
        cluster.run_dev("start", name)
        cluster.binary = BINARY
        if not poll_until(lambda: get_node_states(cluster)[name] == "ready", 30, 0.3):
            raise RuntimeError(f"{name} is not ready 30 s after its restart")


def check_upgrade_after_trial():
    with Cluster(mount_count=1, binary=RELEASE_BINARY, **ONE_SITE) as cluster:
        cluster.apply_policy([dict(match="/**", keep_versions=0)])
        cluster.binary, root = BINARY, cluster.get_mount("lon")
        get_stored_bytes = lambda: get_site_status(cluster, "lon")["stored_bytes"]
        write_frames(root + "/old_show", 20)
        if not IS_CONTROL:  # The trial of docs/deployment.md, which leaves one volume for last.
            restart_nodes(cluster, ["lon-volume-1", "lon-volume-2"], BINARY)
            restart_nodes(cluster, ["lon-volume-1", "lon-volume-2"], RELEASE_BINARY)
        shutil.rmtree(root + "/old_show")
        if not poll_until(lambda: get_stored_bytes() == 0, 60, 1):
            raise RuntimeError("0.1.0 did not free the deleted files within 60 s")
        time.sleep(3)  # The deletion queue is trimmed.
        write_frames(root + "/new_show", 20)
        restart_nodes(cluster, list_node_names(cluster, "lon"), BINARY)
        poll_until(lambda: get_status(cluster)["cluster_version"] >= 3, 30, 1)
        shutil.rmtree(root + "/new_show")
        check_promise(poll_until(lambda: get_stored_bytes() == 0, 40, 1),
                      f"40 s after every file was deleted the volumes store {get_stored_bytes()} bytes; problems: {get_status(cluster)['problems']}")


run_case(check_upgrade_after_trial)
