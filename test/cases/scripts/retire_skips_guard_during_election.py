#!/usr/bin/env python3
# Expected to fail.
"""O8: without --force, `site retire` destroys a healthy, reachable site if the heir is electing a leader."""
from operator_helpers import *


def check_retirement_guard():
    with Cluster(mount_count=1) as cluster:
        cluster.apply_policy([dict(match="/scratch/**", durability="site")])
        cluster.run_cli("sync", cluster.get_mount("van"))
        time.sleep(2)
        caches = write_frames(cluster.get_mount("van") + "/scratch", 3)
        for attempt in range(1, 5):
            wait_until_healthy(cluster)
            leader = get_site_status(cluster, "lon")["leader"]
            if not IS_CONTROL:
                cluster.run_dev("kill", leader)
            retirement = cluster.run_cli("site", "retire", "van", "--heir", "lon", check=False)  # The operator meant another site.
            if retirement.returncode == 0:
                time.sleep(5)
                raise Violation(f"attempt {attempt}: {retirement.stdout.strip()!r}, although every node and link of van was up; "
                                f"its files: {list_unreadable_files(cluster.get_mount('lon') + '/scratch', caches)}")
            cluster.run_dev("start", leader)
        return retirement.stderr.strip()


run_case(check_retirement_guard)
