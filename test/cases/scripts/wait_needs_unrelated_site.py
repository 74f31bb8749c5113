#!/usr/bin/env python3
"""`wait` fails or stalls while a site that has no copy in the tree is cut off.

With --control no site is cut off."""
from storage_helpers import *


def check_wait():
    with Cluster(mount_count=1) as cluster:
        lon = cluster.get_mount("lon")
        cluster.apply_policy([dict(match="/**", place_on=["lon", "bucket"])])
        os.mkdir(lon + "/shot")
        write_file(lon + "/shot/frame.exr", os.urandom(200_000))
        cluster.run_cli("wait", lon + "/shot", "--timeout", "120s")
        assert list_locations(cluster, lon + "/shot/frame.exr") == ["bucket", "lon"]
        if not IS_CONTROL:
            cluster.run_dev("partition", "van")
        # The first run ends in its sync, which waits for 7 s for a silent site. Only a timeout that blames van's audit is this bug.
        for timeout in ("5s", "5s", "120s"):
            result = cluster.run_cli("wait", lon + "/shot", "--timeout", timeout, check=False)
            check_promise("audit at van" not in result.stderr, f"van has no copy, but wait exited with {result.returncode}: {result.stderr}")
        check_promise(result.returncode == 0, result.stderr)


run_case(check_wait)
