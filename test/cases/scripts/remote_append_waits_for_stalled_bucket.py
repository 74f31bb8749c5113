#!/usr/bin/env python3
# Expected to fail.
"""G8: while the bucket's object requests stall, a 5-byte append at a site that does not hold the file waits beyond save_timeout.

With --control the bucket works."""
from storage_helpers import *


def check_append():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2) as cluster:
        is_stalled = threading.Event()

        def stall_request(handler, forward):
            return time.sleep(100) if is_stalled.is_set() and "/chunks-v2/" in handler.path else forward()

        start_bucket_proxy(cluster, stall_request)
        cluster.apply_policy([dict(match="/**", place_on=["bucket"])])
        write_file(cluster.get_mount("van") + "/cache.bin", os.urandom(8 * MEBIBYTE))
        cluster.run_cli("sync", cluster.get_mount("mum"))
        if not IS_CONTROL:
            is_stalled.set()
        error, duration = time_call(write_file, cluster.get_mount("mum") + "/cache.bin", b"line\n", os.O_APPEND)
        is_stalled.clear()
        check_promise(error is None and duration < 30, f"the append took {duration:.1f} s, with error {error}")
        return f"the append took {duration:.1f} s"


run_case(check_append)
