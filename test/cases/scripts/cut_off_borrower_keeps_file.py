#!/usr/bin/env python3
# Expected to fail.
"""G16, G22: van is cut off while it renames a file out of lon's directory. lon cannot change that file 10 s later.

With --control van does not rename."""
from cluster import *
from meta_helpers import *


def check_loan():
    with Cluster(mount_count=1, sites=["lon", "van"], round_trip_ms=dict(lon=dict(van=600, bucket=20), van=dict(bucket=20))) as cluster:
        lon, van = cluster.get_mount("lon"), cluster.get_mount("van")
        write_file(lon + "/frame", b"frame")
        os.mkdir(van + "/published")
        cluster.run_dev("partition", "lon", "van", "--one-way")  # The request for the loan arrives, and the loan does not.
        if not IS_CONTROL:
            call_timed(os.rename, van + "/frame", van + "/published/frame")
        time.sleep(10)
        error, _ = call_timed(os.chmod, lon + "/frame", 0o600)
        check_promise(not error, f"10 s after van's rename failed, chmod of the file in lon's own directory gave: {describe_error(error)}")


run_case(check_loan)
