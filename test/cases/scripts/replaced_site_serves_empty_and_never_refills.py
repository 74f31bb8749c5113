#!/usr/bin/env python3
# Variant: --mount
"""O14, G7, G2: a site that starts on new disks before its WAN link is up serves an empty namespace, and does not recover fully afterwards.

By default no client connects meanwhile, and the volumes never refill. With --mount one does: it gets ENOENT, and the site never serves again.
"""
import sys
from operator_helpers import *
from event_helpers import wait_for_site_field


def check_replaced_site():
    with Cluster(mount_count=1, **TWO_SITES) as cluster:
        frames = write_frames(cluster.get_mount("van") + "/shot", 20)
        cluster.run_dev("kill", "van")
        erase_disks(cluster, list_node_names(cluster, "van", "meta", "volume", "mount"))
        violations = []
        if not IS_CONTROL:
            cluster.run_dev("partition", "van")
        start_nodes(cluster, list_node_names(cluster, "van"))
        time.sleep(15)
        if "--mount" in sys.argv and get_node_states(cluster)["van-meta-1"] == "ready":
            cluster.run_dev("start", "van-mount-1")
            failures = list_unreadable_files(cluster.get_mount("van") + "/shot", dict(list(frames.items())[:1]))
            if any("No such file" in failure for failure in failures):
                violations.append(f"van served an empty namespace ({failures[0]})")
        cluster.run_dev("heal")
        is_healthy = poll_until(lambda: not get_status(cluster)["problems"], 40, 1)
        check_promise(is_healthy, "; ".join(violations + [f"40 s after the link returned: {get_status(cluster)['problems']}"]))
        poll_until(lambda: wait_for_site_field(cluster, "van", "stored_bytes") >= 2 * sum(map(len, frames.values())), 40, 1)
        stored_bytes = get_site_status(cluster, "van")["stored_bytes"]
        cluster.run_dev("kill", "lon")
        cluster.run_cli("site", "retire", "lon", "--heir", "van", "--force")
        restart_mount(cluster, "van")
        failures = list_unreadable_files(cluster.get_mount("van") + "/shot", frames)
        if failures:
            violations.append(f"40 s after `status --check` passed van stored {stored_bytes} bytes, and the loss of lon destroyed {len(failures)} of {len(frames)} saved frames")
        check_promise(not violations, "; ".join(violations))


run_case(check_replaced_site)
