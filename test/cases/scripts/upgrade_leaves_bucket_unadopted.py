#!/usr/bin/env python3
"""U1: after a rolling upgrade from 0.1.0 during which one site deleted a show, another never adopts the bucket."""
from operator_helpers import *


def upgrade_nodes(cluster, site, *roles):
    for name in list_node_names(cluster, site, *roles):
        stop_nodes(cluster, [name])
        start_nodes(cluster, [name])
        if not poll_until(lambda: get_node_states(cluster)[name] == "ready", 60, 0.3):
            raise RuntimeError(f"{name} is not ready 60 s after its restart")


def check_bucket_adoption():
    with Cluster(mount_count=1, binary=RELEASE_BINARY, **TWO_SITES) as cluster:
        cluster.apply_policy([dict(match="/**", keep_versions=0, place_on="bucket")])
        cluster.binary, root = BINARY, cluster.get_mount("van")
        write_frames(root + "/old_show", 30, 100_000)
        write_frames(root + "/new_show", 5, 100_000)
        cluster.run_cli("wait", root)
        upgrade_nodes(cluster, "van", "volume")
        if not IS_CONTROL:
            shutil.rmtree(root + "/old_show")
        time.sleep(25)  # lon processes and trims its deletion queue. van deletes nothing during its upgrade.
        upgrade_nodes(cluster, "lon")
        upgrade_nodes(cluster, "van", "meta")
        poll_until(lambda: get_status(cluster)["cluster_version"] >= 3, 30, 1)
        time.sleep(20)  # A refusal becomes a problem after 15 s.
        check_promise(poll_until(lambda: not get_status(cluster)["problems"], 45, 1), f"65 s after the upgrade: {get_status(cluster)['problems']}")


run_case(check_bucket_adoption)
