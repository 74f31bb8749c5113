#!/usr/bin/env python3
# Expected to fail.
"""T6: in the first seconds of its site's cut, `snapshot create` fails but leaves the snapshot.

With --control the site has detected the cut."""
from cluster import *
from event_helpers import wait_for_partition


def check_snapshot():
    with Cluster(mount_count=1, meta_nodes=1) as cluster:
        directory = cluster.get_mount("lon") + "/show"
        os.mkdir(directory)
        write_file(directory + "/manifest", b"{}")
        cluster.run_dev("partition", "lon")
        if IS_CONTROL:
            wait_for_partition(cluster, "lon")
        result = cluster.run_cli("snapshot", "create", directory, "delivery", check=False)
        check_promise(result.returncode == 1, f"the command exited with {result.returncode}")
        check_promise(not os.path.exists(directory + "/.snapshots/delivery"), f"the snapshot exists after: {result.stderr}")


run_case(check_snapshot)
