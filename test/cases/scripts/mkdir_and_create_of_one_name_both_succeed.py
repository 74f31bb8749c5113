#!/usr/bin/env python3
# Expected to fail.
"""G12: on one mount, a mkdir in another site's directory and a concurrent open with O_CREAT of that name both succeed."""
import os, time
from concurrent.futures import ThreadPoolExecutor
from cluster import *

ROUND_COUNT = 5


def check_concurrent_creates():
    with Cluster() as cluster, ThreadPoolExecutor() as pool:
        for index in range(ROUND_COUNT):
            path = f"{cluster.get_mount('van')}/name{index}"
            creation = pool.submit(os.mkdir, path)
            time.sleep(0.08)  # Half of the round trip to the owner.
            if IS_CONTROL:
                creation.result()
            try:
                descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o644)
            except IsADirectoryError:
                continue
            os.write(descriptor, b"pixels")
            close_error = pool.submit(os.close, descriptor).exception()
            check_promise(creation.exception() is not None, f"in round {index}, mkdir and open both succeeded; close gave {close_error!r}")


run_case(check_concurrent_creates)
