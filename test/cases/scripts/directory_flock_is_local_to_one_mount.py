#!/usr/bin/env python3
# Expected to fail.
"""F19, G15: flock of a directory succeeds on two mounts at once."""
import fcntl, os, subprocess
from cluster import *


def check_directory_lock():
    with Cluster() as cluster:
        root, other_root = cluster.get_mount("lon"), cluster.get_mount("lon", 2)
        if IS_CONTROL:
            write_file(root + "/shot", b"")
        else:
            os.mkdir(root + "/shot")
        descriptor = os.open(root + "/shot", os.O_RDONLY)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        second = subprocess.run(["flock", "--nonblock", other_root + "/shot", "true"], timeout=60)
        os.close(descriptor)
        check_promise(second.returncode != 0, "flock --nonblock on a second mount got the exclusive lock that the first mount held")


run_case(check_directory_lock)
