#!/usr/bin/env python3
# Expected to fail.
"""G8: at a cut-off site, a truncating open waits for another process's fsync of the file, far longer than 10 s."""
import os, time
from concurrent.futures import ThreadPoolExecutor
from cluster import *


def check_truncating_open():
    with Cluster(mount_count=1) as cluster, ThreadPoolExecutor(1) as pool:
        os.mkdir(cluster.get_mount("van") + "/shot")
        path = cluster.get_mount("van") + "/shot/frame"
        write_file(path, os.urandom(200_000))
        cluster.run_dev("partition", "van")
        pool.submit(write_file, path, os.urandom(200_000), sync=not IS_CONTROL)
        time.sleep(1.5)
        start_time, descriptor = time.monotonic(), None
        try:
            descriptor = os.open(path, os.O_WRONLY | os.O_TRUNC)
        except OSError:
            pass
        duration = time.monotonic() - start_time
        cluster.run_dev("heal")
        if descriptor is not None:
            pool.submit(os.close, descriptor)
        check_promise(duration < 10, f"open waited {duration:.1f} s")


run_case(check_truncating_open)
