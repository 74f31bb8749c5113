#!/usr/bin/env python3
"""G12, F18: a file is opened for writing, without O_CREAT, during its own mount's distant unlink of it or rename onto it. An append
brings the deleted name back, and the close of any other write gives EIO. With --control the open precedes that call."""
from concurrent.futures import ThreadPoolExecutor
from cluster import *
from failpoint_helpers import FailpointCluster


def replace_file(path):
    os.rename(path + ".next", path)


def check_concurrent_opens():
    violations = []
    with FailpointCluster(mount_count=1, meta_nodes=1, volume_nodes=2) as cluster, ThreadPoolExecutor() as pool:
        for index, (change, flags) in enumerate(((os.unlink, os.O_APPEND), (os.unlink, 0), (replace_file, 0))):
            path = f"{cluster.get_mount('van')}/file{index}"
            write_file(path, b"old")
            write_file(path + ".next", b"next")
            descriptor = os.open(path, os.O_WRONLY | flags) if IS_CONTROL else None
            with cluster.create_failpoint("van-mount-1", "before-change") as failpoint:
                removal = pool.submit(change, path)
                failpoint.wait_until_held()
                descriptor = descriptor or os.open(path, os.O_WRONLY | flags)
            removal.result()
            os.write(descriptor, b"x")
            try:
                os.close(descriptor)
            except OSError as error:
                violations.append(f"after {change.__name__}, the close gave {error!r}")
            if change is os.unlink and os.path.exists(path):
                violations.append("the deleted file exists again")
    check_promise(not violations, "; ".join(violations))


run_case(check_concurrent_opens)
