#!/usr/bin/env python3
"""M1, M2, O8: after the retirement of the other site, `wait` and `status --check` pass while the bucket has no checkpoint.

Until it has one, every save fails, and the namespace has no copy outside the site."""
from concurrent.futures import ThreadPoolExecutor
from operator_helpers import *
from event_helpers import wait_for_reload, wait_until_rebuildable


def check_status():
    with Cluster(mount_count=1, **TWO_SITES) as cluster:
        root = cluster.get_mount("lon")
        cluster.apply_policy([dict(match="/**", place_on=["lon", "bucket"])])
        with ThreadPoolExecutor(16) as pool:  # Megabytes of inline bytes over 1 Mbit/s stand for a large namespace on a real link.
            list(pool.map(lambda index: write_frames(f"{root}/notes{index}", 20, size=60_000), range(16)))
        cluster.run_cli("wait", root, "--timeout", "60s")
        if not IS_CONTROL:
            edit_config(cluster, lambda text: re.sub(r"(  - between: \[(lon, bucket|bucket, lon)\]\n)(    .*\n)+", r"\1    round_trip: 90ms\n    bandwidth: 1Mbit/s\n", text))
            wait_for_reload(cluster)
        cluster.run_cli("site", "retire", "van", "--heir", "lon", "--force")
        cluster.run_dev("kill", "van")
        time.sleep(3)
        for arguments in (["wait", root, "--timeout", "10s"], ["status", "--check"]):
            result = cluster.run_cli(*arguments, check=False)
            if result.returncode != 0:
                return f"`{arguments[0]}` reports the state: {(result.stdout + result.stderr)[-300:]}"
        cluster.run_dev("kill", "lon")
        erase_disks(cluster, list_node_names(cluster, "lon"))
        start_nodes(cluster, list_node_names(cluster, "lon"))
        wait_until_rebuildable(cluster, "lon")
        rebuild = cluster.run_cli("site", "rebuild", "lon", check=False)
        check_promise(rebuild.returncode == 0, f"`site retire`, `wait` and `status --check` exited with 0; after the loss of lon: {rebuild.stderr.strip()}")


run_case(check_status)
