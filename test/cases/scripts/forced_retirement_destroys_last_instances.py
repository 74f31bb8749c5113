#!/usr/bin/env python3
"""R4, O8: `site retire --force` retires a running site that has the only instance of a saved file."""
from operator_helpers import *


def check_retirement():
    with Cluster(mount_count=1, sites=["lon", "van"], round_trip_ms=dict(lon=dict(van=20, bucket=20), van=dict(bucket=20))) as cluster:
        van = cluster.get_mount("van")
        cluster.apply_policy([dict(match="/**", durability="site")])
        cluster.run_cli("sync", van)
        write_frames(van + "/shot", 1)
        for name in ["bucket", *list_node_names(cluster, "lon", "volume")]:
            cluster.run_dev("kill", name)
        cluster.apply_policy([])
        cluster.run_cli("sync", cluster.get_mount("lon"))
        result = cluster.run_cli("site", "retire", "van", "--heir", "lon", "--force", check=False)
        check_promise("only instance of 1 file" in result.stderr, f"site retire exited with {result.returncode}: {result.stdout}{result.stderr}")


run_case(check_retirement)
