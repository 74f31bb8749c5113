#!/usr/bin/env python3
"""O3, O9: at a site that has restarted while another site is down, `node drain` never ends. The control does not restart lon."""
from operator_helpers import *


def check_drain():
    with Cluster(mount_count=1) as cluster:
        write_frames(cluster.get_mount("lon") + "/shot", 8)
        cluster.run_dev("kill", "mum")
        if not IS_CONTROL:
            cluster.run_dev("kill", "lon")
            cluster.run_dev("start", "lon")
        wait_until(lambda: get_site_status(cluster, "lon")["state"] == "ready", 30, 0.5)
        try:
            cluster.run_cli("node", "drain", "lon-volume-1", timeout=25)
        except subprocess.TimeoutExpired:
            raise Violation(f"the drain of 8 frames has not ended after 25 s: {[line for line in get_status(cluster)['problems'] if 'site lon' in line]}")


run_case(check_drain)
