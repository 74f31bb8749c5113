#!/usr/bin/env python3
# Expected to fail.
"""S16, G16, G8: one S3 request that gets no response is never timed out, retried or hedged. A GET blocks the read for five
minutes, although another site has the chunk. A PUT blocks the close for 28 s, although two other sites are reachable.

With --control the proxy closes the connection of that request instead."""
from storage_helpers import *


def check_stalled_requests():
    with Cluster(mount_count=1, round_trip_ms=dict(lon=dict(van=160, mum=160, bucket=20), van=dict(mum=250, bucket=20), mum=dict(bucket=20))) as cluster:
        lon, van, armed_methods = cluster.get_mount("lon"), cluster.get_mount("van"), {}

        def intercept(handler, forward):
            if "/chunks-v2/" in handler.path and armed_methods.pop(handler.command, False):
                time.sleep(0 if IS_CONTROL else 600)
                return None
            return forward()

        start_bucket_proxy(cluster, intercept)
        content = os.urandom(200_000)
        write_file(lon + "/first.exr", content)
        assert list_locations(cluster, lon + "/first.exr") == ["bucket", "lon"]
        cluster.run_cli("sync", van)
        time.sleep(10)  # The read-back of the upload, and the audit after the restarts.
        armed_methods["GET"] = True
        result = read_in_subprocess(van + "/first.exr", 45)
        armed_methods["PUT"] = True
        error, duration = time_call(write_file, lon + "/second.exr", os.urandom(200_000))
        assert not armed_methods, armed_methods
        check_promise(
            result == content and error is None and duration < 25,
            f"with one unanswered GET the read gave: {'the content' if result == content else result}; with one unanswered PUT close gave {error} after {duration:.0f} s",
        )


run_case(check_stalled_requests)
