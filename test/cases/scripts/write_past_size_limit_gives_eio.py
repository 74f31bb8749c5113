#!/usr/bin/env python3
# Expected to fail.
"""F26: a write past the limit of 1 TiB never gives EFBIG. It succeeds, and close then fails with EIO.

The control writes the last permitted byte.
"""
import errno, os
from cluster import *
from meta_helpers import *

MAX_FILE_SIZE = 1 << 40


def check_size_limit():
    with Cluster(mount_count=1) as cluster:
        descriptor = os.open(cluster.get_mount("lon") + "/large", os.O_WRONLY | os.O_CREAT)
        write_error, _ = call_timed(os.pwrite, descriptor, b"x", MAX_FILE_SIZE - 1 if IS_CONTROL else MAX_FILE_SIZE)
        close_error, _ = call_timed(os.close, descriptor)
        first_errno = getattr(write_error or close_error, "errno", None)
        check_promise(first_errno == (None if IS_CONTROL else errno.EFBIG), f"write: {describe_error(write_error)}; close: {describe_error(close_error)}")


run_case(check_size_limit)
