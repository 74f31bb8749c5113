#!/usr/bin/env python3
# Expected to fail.
"""O8, R14, R21: after `site retire`, `wait` reports "aligned" although no location had space for the files' new instances.

docs/operations.md: "its files get another instance; `shotfs wait MOUNT_POINT` returns once they have".
"""
from operator_helpers import *


def check_wait_after_retirement():
    with Cluster(mount_count=1, round_trip_ms=dict(lon=dict(van=160, mum=160, bucket=90), van=dict(mum=20, bucket=90), mum=dict(bucket=90))) as cluster:
        cluster.run_dev("down")
        remove_location_from_config(cluster, "bucket")
        edit_config(cluster, lambda text: re.sub(r"(        data_directory: data/lon-volume-\d\n)", r"\1        capacity: 20MiB\n", text))
        cluster.run_dev("up")
        root = cluster.get_mount("lon")
        frames = write_frames(cluster.get_mount("van") + "/shot", 10)  # At van and mum.
        if not IS_CONTROL:
            cluster.apply_policy([dict(match="/scratch/**", durability="site")])
            write_frames(root + "/scratch", 30, size=500_000)
            edit_config(cluster, lambda text: text.replace("capacity: 20MiB", "capacity: 5MiB"))  # lon's volumes are now full.
            for name in list_node_names(cluster, "lon", "volume"):
                stop_nodes(cluster, [name])
                start_nodes(cluster, [name])
        cluster.run_cli("site", "retire", "van", "--heir", "lon", "--force")
        result = cluster.run_cli("wait", root, "--timeout", "30s", check=False)
        if result.returncode != 0:
            return result.stderr.strip()
        cluster.run_cli("site", "retire", "mum", "--heir", "lon", "--force")  # The operator's next step.
        time.sleep(2)
        failures = list_unreadable_files(root + "/shot", frames)
        check_promise(not failures, f"wait exited with 0 ({result.stdout.strip()!r}), and the next retirement destroyed {len(failures)} of {len(frames)} saved frames: {failures[:2]}")


run_case(check_wait_after_retirement)
