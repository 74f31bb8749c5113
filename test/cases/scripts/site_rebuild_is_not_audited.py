#!/usr/bin/env python3
# Expected to fail.
"""A11: a successful `site rebuild`, which fences the previous machines and replaces the namespace, leaves no entry in any audit.log."""
import glob, shutil, subprocess
from cluster import *


def check_rebuild_audit():
    with Cluster(mount_count=1, sites=["lon"], round_trip_ms=dict(lon=dict(bucket=10))) as cluster:
        write_file(cluster.get_mount("lon") + "/manifest", b"manifest")
        meta_names = [name for name in cluster.list_nodes() if "-meta-" in name]
        for name in meta_names:
            cluster.run_dev("kill", name)
        for name in meta_names:
            shutil.rmtree(cluster.get_data_directory(name))
        for name in meta_names:
            try:
                cluster.run_dev("start", name, check=False, timeout=3)
            except subprocess.TimeoutExpired:  # The node does not become ready before the rebuild.
                pass
        output = cluster.run_cli("site", "rebuild", "lon").stdout.strip()
        if IS_CONTROL:
            cluster.apply_policy([])
        entries = [line for path in glob.glob(cluster.get_data_directory("*") + "/audit.log") for line in read_file(path).splitlines()]
        check_promise(entries, f"site rebuild printed {output!r}, and no meta node has an audit entry")


run_case(check_rebuild_audit)
