#!/usr/bin/env python3
# Expected to fail.
"""O8, G13: `site retire` with its two sites swapped fails, but without --force or any warning it has fenced a healthy, reachable site for good."""
from operator_helpers import *


def check_swapped_arguments():
    with Cluster(mount_count=1) as cluster:
        cluster.run_dev("partition", "mum")
        time.sleep(12)
        if get_site_status(cluster, "lon")["state"] != "ready":
            raise RuntimeError("lon is not ready before the command")
        # The operator meant `site retire mum --heir lon`.
        error_text = "" if IS_CONTROL else cluster.run_cli("site", "retire", "lon", "--heir", "mum", check=False).stderr.strip()
        cluster.run_dev("heal")
        time.sleep(5)
        check_promise(wait_until(lambda: not get_status(cluster)["problems"], 25, 1),
                      f"the command failed with {error_text!r}; 30 s after mum's link returned: {get_status(cluster)['problems']}")


run_case(check_swapped_arguments)
