#!/usr/bin/env python3
# Expected to fail.
"""U1: the cluster version never rises if most chunks of the volumes are a killed writer's at the time of the upgrade from 0.1.0.

With --control no writer is killed."""
from operator_helpers import *


def check_upgrade():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, binary=RELEASE_BINARY, **ONE_SITE) as cluster:
        write_frames(cluster.get_mount("lon"), 2)
        if not IS_CONTROL:
            writer = subprocess.Popen(["sh", "-c", 'exec cat > "$0"', cluster.get_mount("lon") + "/cache"], stdin=subprocess.PIPE)
            writer.stdin.write(os.urandom(100 << 20))
            subprocess.run(["sync", "--file-system", cluster.get_mount("lon")], check=True)  # The kernel may otherwise keep every page.
            wait_until(lambda: (get_site_status(cluster, "lon")["stored_bytes"] or 0) > 128 << 20, 60, 0.3)  # Two copies of 16 chunks.
            cluster.run_dev("kill", "lon-mount-1")
            writer.kill()
        _, names = stop_all_nodes(cluster)
        cluster.binary = BINARY
        start_nodes(cluster, names)
        check_promise(poll_until(lambda: (get_status(cluster)["cluster_version"] or 0) >= 4, 20, 0.5), f"{get_status(cluster)['problems']}")


run_case(check_upgrade)
