#!/usr/bin/env python3
"""O10: just after an election, `site offline` is accepted at a site whose links are all up."""
from operator_helpers import *
from event_helpers import wait_for_site_field


def check_offline_guard():
    with Cluster(mount_count=0) as cluster:
        for attempt in range(1, 5):
            wait_until_healthy(cluster)
            leader = wait_for_site_field(cluster, "van", "leader")
            if not IS_CONTROL:
                cluster.run_dev("kill", leader)
            result = cluster.run_cli("site", "offline", "van", check=False)
            check_promise(result.returncode != 0, f"attempt {attempt}: {result.stdout.splitlines()[:1]}, although every link of van was up")
            cluster.run_dev("start", leader)
        return result.stderr.strip()


run_case(check_offline_guard)
