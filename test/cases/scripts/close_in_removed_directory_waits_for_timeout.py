#!/usr/bin/env python3
# Expected to fail.
"""G9, F22: in a healthy cluster, the close of each new file whose directory another mount removed resends its commit until save_timeout."""
import os, time
from cluster import *


def check_close():
    with Cluster() as cluster:
        os.mkdir(cluster.get_mount("lon") + "/render")
        descriptor = os.open(cluster.get_mount("lon") + "/render/frame", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644)
        os.write(descriptor, b"pixels")
        if not IS_CONTROL:
            os.rmdir(cluster.get_mount("lon", 2) + "/render")
        start_time, close_error = time.monotonic(), None
        try:
            os.close(descriptor)
        except OSError as error:
            close_error = error
        duration = time.monotonic() - start_time
        check_promise(duration < 15, f"close gave {close_error!r} after {duration:.1f} s, with no fault")


run_case(check_close)
