#!/usr/bin/env python3
"""F18: an open with O_CREAT gives EINVAL during its mount's symlink of that name in another site's directory. With --control it follows the symlink."""
from concurrent.futures import ThreadPoolExecutor
from cluster import *
from failpoint_helpers import FailpointCluster, start_create_during_change


def check_concurrent_creates():
    with FailpointCluster(mount_count=1, meta_nodes=1, volume_nodes=2) as cluster, ThreadPoolExecutor() as pool:
        for index, flags in enumerate((os.O_TRUNC, os.O_APPEND, 0) * 2):
            path, target = (f"{cluster.get_mount('van')}/{name}{index}" for name in ("name", "target"))
            if index >= 3:
                write_file(target, b"")
            creation, save = start_create_during_change(
                cluster, "van-mount-1", pool, lambda: os.symlink(os.path.basename(target), path), lambda: write_file(path, b"pixels", flags), IS_CONTROL)
            error = save.exception()
            check_promise(not error, f"in round {index}, the save gave {error!r}")
            check_promise(read_file(path if creation.exception() else target) == b"pixels", f"in round {index}, the save did not follow the symbolic link")


run_case(check_concurrent_creates)
