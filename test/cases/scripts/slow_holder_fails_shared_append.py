#!/usr/bin/env python3
"""G8, G16: while the bucket takes 4 s for each object request, an append to a log to which another mount also appends gives EIO after two minutes.

With --control the bucket has no delay."""
from storage_helpers import *

REQUEST_DELAY = 4


def check_append():
    round_trips = dict(lon=dict(van=160, bucket=90), van=dict(bucket=80))
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, sites=["lon", "van"], round_trip_ms=round_trips) as cluster:
        is_slow, is_finished, other_results = threading.Event(), threading.Event(), []
        lon_path, van_path = (cluster.get_mount(site) + "/events.txt" for site in ("lon", "van"))

        def delay_request(handler, forward):
            if is_slow.is_set() and "/chunks-v2/" in handler.path:
                time.sleep(REQUEST_DELAY)
            return forward()

        def append_lines():
            while not is_finished.wait(0.2):
                other_results.append(time_call(write_file, lon_path, b"lon\n", os.O_APPEND))

        start_bucket_proxy(cluster, delay_request)
        cluster.apply_policy([dict(match="/**", place_on=["bucket"])])
        write_file(lon_path, os.urandom(MEBIBYTE))
        appender = threading.Thread(target=append_lines, daemon=True)
        appender.start()
        wait_until(lambda: other_results, 30)
        cluster.run_cli("sync", cluster.get_mount("van"))
        if not IS_CONTROL:
            is_slow.set()
        error, duration = time_call(write_file, van_path, b"van\n", os.O_APPEND)
        is_slow.clear()
        is_finished.set()
        appender.join()
        if error:
            print(read_file(cluster.directory + "/logs/van-mount-1.log").decode()[-600:])
        check_promise(error is None, f"the append gave {error} after {duration:.1f} s")
        return f"the append took {duration:.1f} s"


run_case(check_append)
