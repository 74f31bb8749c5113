#!/usr/bin/env python3
# Expected to fail.
"""G6: at a cut-off site, a read of a file that the site holds gives EIO if it overlaps a failing `truncate`. --control truncates nothing."""
from concurrent.futures import ThreadPoolExecutor
from limits_helpers import *
from saves_helpers import open_descriptor


def check_read():
    with Cluster(**NEAR_SITES) as cluster, ThreadPoolExecutor(1) as pool:
        path, content = cluster.get_mount("lon") + "/frame", os.urandom(200_000)
        write_file(cluster.get_mount("lon", 2) + "/frame", content)
        cluster.run_dev("partition", "lon")
        with open_descriptor(path, os.O_RDWR) as descriptor:
            if not IS_CONTROL:
                pool.submit(os.truncate, path, 100)
            time.sleep(1)
            error, duration = time_call(os.pread, descriptor, 4096, 100_000)
        check_promise(not error, f"the read gave {error} after {duration:.0f} s")


run_case(check_read)
