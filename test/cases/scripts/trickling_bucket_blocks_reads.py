#!/usr/bin/env python3
"""A read waits for a bucket that sends a few bytes a second, although another site has the file.

With --control the bucket sends at full speed."""
from storage_helpers import *


def check_read():
    round_trips = dict(lon=dict(van=100, bucket=2), van=dict(bucket=2))
    with Cluster(mount_count=1, meta_nodes=1, sites=["lon", "van"], round_trip_ms=round_trips) as cluster:
        is_slow, was_slow = threading.Event(), threading.Event()

        def throttle_response(handler, forward):
            if is_slow.is_set() and handler.command == "GET" and "/chunks-v2/" in handler.path:
                status, headers, body = forward()
                was_slow.set()
                handler.send_response_only(status)
                for name, value in headers:
                    handler.send_header(name, value)
                handler.end_headers()
                for offset in range(0, len(body), 100):
                    handler.wfile.write(body[offset:offset + 100])
                    time.sleep(0.2)
                return None
            return forward()

        start_bucket_proxy(cluster, throttle_response)
        cluster.apply_policy([dict(match="/**", place_on="bucket")])
        for index in range(20):
            name, content = f"/frame{index}.exr", os.urandom(MEBIBYTE)
            write_file(cluster.get_mount("lon") + name, content)
            if list_locations(cluster, cluster.get_mount("lon") + name) != ["bucket", "lon"]:
                continue
            cluster.run_cli("sync", cluster.get_mount("van"))
            if not IS_CONTROL:
                is_slow.set()
            result = read_in_subprocess(cluster.get_mount("van") + name, 40)
            is_slow.clear()
            check_promise(result == content, f"the read gave {result[:60]!r}")
            if IS_CONTROL or was_slow.is_set():
                return
        raise AssertionError("van never read from the bucket")


run_case(check_read)
