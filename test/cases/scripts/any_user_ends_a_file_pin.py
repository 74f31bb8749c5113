#!/usr/bin/env python3
# Expected to fail.
"""A5: a user with no access to a file, and no write access to its directory, can end the administrator's pin of it."""
import os
from cluster import *
from access_helpers import *


def check_pin_permission():
    with Cluster(mount_count=1) as cluster:
        directory = cluster.get_mount("lon") + "/assets"
        create_directory(directory, 0o755)
        write_file(directory + "/cache.vdb", b"voxels")
        os.chmod(directory + "/cache.vdb", 0o600)
        path = directory if IS_CONTROL else directory + "/cache.vdb"
        cluster.run_cli("prefetch", path, "--pin", "10h")
        assert "pinned" in cluster.run_cli("policy", "status").stdout
        run_cli_as_user(BOB_UID, "prefetch", path, "--pin", "0")
        check_promise("pinned" in cluster.run_cli("policy", "status").stdout, f"uid {BOB_UID} ended root's pin of a mode-0600 file in root's mode-0755 directory")


run_case(check_pin_permission)
