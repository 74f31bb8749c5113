#!/usr/bin/env python3
# Expected to fail.
"""R15, B14: a pinned file leaves the site when placement drops the site's instance, so the cut-off site cannot read it.

With --control the pin is set after the drop."""
from storage_helpers import *


def check_pin():
    with Cluster() as cluster:
        van, content = cluster.get_mount("van"), os.urandom(200_000)
        os.mkdir(van + "/plates")
        write_file(van + "/plates/plate.exr", content)
        if not IS_CONTROL:
            cluster.run_cli("prefetch", van + "/plates", "--pin", "7d")
        cluster.apply_policy([dict(match="/plates/**", place_on=["lon", "bucket"], evict_origin=True)])
        cluster.run_cli("wait", van + "/plates", "--timeout", "60s")
        time.sleep(25)  # The drop becomes stable, and the volumes delete the copies.
        if IS_CONTROL:
            cluster.run_cli("prefetch", van + "/plates", "--pin", "7d")
        cluster.run_dev("partition", "van")
        result = read_in_subprocess(cluster.get_mount("van", 2) + "/plates/plate.exr", 60)
        check_promise(result == content, f"reading the pinned file at the cut-off site gave: {result}")


run_case(check_pin)
