#!/usr/bin/env python3
# Expected to fail.
"""G16, F2, E5: without any fault, a journal that grew past 64 KiB by synced appends can no longer be truncated or patched by its writer.

The close fails with EINVAL, and the failed save stops the automatic retries of the mount. --control opens the file again before the truncation.
"""
import os
from cluster import *


def check_truncation():
    with Cluster() as cluster:
        path, expected = cluster.get_mount("lon") + "/journal", b""
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        for record in [b"record %02d\n" % number for number in range(12)] + [b"x" * 70_000]:
            os.write(descriptor, record)
            os.fsync(descriptor)
            expected += record
        if IS_CONTROL:
            os.close(descriptor)
            time.sleep(0.5)
            descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
        os.ftruncate(descriptor, len(expected) - 100)
        os.write(descriptor, b"last record\n")
        expected = expected[:-100] + b"last record\n"
        try:
            os.close(descriptor)
        except OSError as error:
            retry = cluster.run_cli("errors", cluster.get_mount("lon"), "--retry", check=False).stdout
            raise Violation(f"close failed in a healthy cluster: {error}; errors --retry: {' '.join(retry.split())}")
        check_promise(read_file(cluster.get_mount("lon", 2) + "/journal") == expected, "another mount reads other content than was saved")


run_case(check_truncation)
