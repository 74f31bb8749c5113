#!/usr/bin/env python3
# Expected to fail.
"""A4: on a root-squash mount, access(2) grants root what it denies uid 65534. With --control the caller has uid 65534."""
from limits_helpers import *


def check_access():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster, mount_certificate(cluster, "farm", "lon", "--root-squash") as squashed_mount:
        create_directory(cluster.get_mount("lon") + "/shot", 0o755)
        write_file(cluster.get_mount("lon") + "/shot/frame", b"pixels")
        os.chmod(cluster.get_mount("lon") + "/shot/frame", 0o444)
        with UserProcess(65534 if IS_CONTROL else 0) as user:
            writable_paths = [path for path in ("/shot", "/shot/frame") if user.run_call(os.access, squashed_mount + path, os.W_OK)]
        check_promise(not writable_paths, f"access(W_OK) succeeded for {writable_paths}")


run_case(check_access)
