#!/usr/bin/env python3
"""F18: an open with O_CREAT gives EINVAL during its mount's symlink of that name in another site's directory. With --control it follows the symlink."""
from concurrent.futures import ThreadPoolExecutor
from cluster import *


def check_concurrent_creates():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2) as cluster, ThreadPoolExecutor() as pool:
        for index, flags in enumerate((os.O_TRUNC, os.O_APPEND, 0) * 2):
            path, target = (f"{cluster.get_mount('van')}/{name}{index}" for name in ("name", "target"))
            if index >= 3:
                write_file(target, b"")
            creation = pool.submit(os.symlink, os.path.basename(target), path)
            time.sleep(0.08)  # Half of the round trip to the owner.
            if IS_CONTROL:
                creation.result()
            error = pool.submit(write_file, path, b"pixels", flags).exception()
            check_promise(not error, f"in round {index}, the save gave {error!r}")
            check_promise(read_file(path if creation.exception() else target) == b"pixels", f"in round {index}, the save did not follow the symbolic link")


run_case(check_concurrent_creates)
