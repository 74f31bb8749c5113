#!/usr/bin/env python3
# Expected to fail.
"""G16: while mum, which owns nothing, is down, a one-byte overwrite at van of a file held by lon and mum fails with EIO.
The save reads every chunk back one at a time, and none of that counts as progress against save_timeout.

The file has 200 small chunks so that the script needs little disk; a file of 800 MB has as many. With --control mum stays up."""
from storage_helpers import *


def check_partial_overwrite():
    with Cluster(mount_count=1) as cluster:
        lon, van = cluster.get_mount("lon"), cluster.get_mount("van")
        descriptor = os.open(lon + "/scene.abc", os.O_WRONLY | os.O_CREAT, 0o644)
        for index in range(200):
            os.pwrite(descriptor, os.urandom(4096), index * 4 * MEBIBYTE)
        os.close(descriptor)
        assert list_locations(cluster, lon + "/scene.abc") == ["lon", "mum"]
        cluster.run_cli("sync", van)
        if not IS_CONTROL:
            cluster.run_dev("kill", "mum")
            time.sleep(12)
        error, duration = time_call(write_file, van + "/scene.abc", b"x", 0)
        check_promise(error is None, f"close failed with {error} after {duration:.0f} s, although lon (owner and holder) and the bucket are reachable")


run_case(check_partial_overwrite)
