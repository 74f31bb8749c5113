#!/usr/bin/env python3
# Variant: --two-locations
"""G8, S16: while the bucket's object requests stall, the close of a 5-byte append waits far beyond save_timeout, although two sites have the file.

With --control the bucket works. With --two-locations the file has 1 MiB, and is only at lon and in the bucket."""
from storage_helpers import *


def check_append():
    round_trips = dict(lon=dict(van=160, bucket=90), van=dict(bucket=80))
    locations, size = (["bucket"], MEBIBYTE) if "--two-locations" in sys.argv else (["van", "bucket"], 40 * MEBIBYTE)
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, sites=["lon", "van"], round_trip_ms=round_trips) as cluster:
        is_stalled, path, results = threading.Event(), cluster.get_mount("lon") + "/cache.bin", []

        def stall_request(handler, forward):
            return time.sleep(100) if is_stalled.is_set() and "/chunks-v2/" in handler.path else forward()

        start_bucket_proxy(cluster, stall_request)
        cluster.apply_policy([dict(match="/**", place_on=locations)])
        write_file(path, os.urandom(size))
        wait_until(lambda: set(locations) <= set(list_locations(cluster, path)), 40, 0.5)
        if not IS_CONTROL:
            is_stalled.set()
        threading.Thread(target=lambda: results.append(time_call(write_file, path, b"line\n", os.O_APPEND)), daemon=True).start()
        has_result = poll_until(lambda: results, 100)
        is_stalled.clear()
        check_promise(has_result, "the append had no result within 100 s")
        check_promise(results[0][0] is None and results[0][1] < 30, f"the append's error and duration are {results[0]}")
        return f"the append took {results[0][1]:.1f} s"


run_case(check_append)
