#!/usr/bin/env python3
# Variant: --cut
"""G2, G7, O14: the only founding site of a cluster without a bucket, on new disks, serves an empty namespace and acknowledges saves that it then discards.

The second site was added with `site add`, and is reachable throughout. With --cut it is not at first, which removes the race.
"""
import sys
from operator_helpers import *


def check_replaced_founder():
    two_founders = dict(sites=["lon", "van"], round_trip_ms=dict(lon=dict(van=250, bucket=90), van=dict(bucket=90)))
    with Cluster(mount_count=1, **(two_founders if IS_CONTROL else ONE_SITE)) as cluster:
        cluster.run_dev("down")
        remove_location_from_config(cluster, "bucket")
        cluster.run_dev("up")
        if not IS_CONTROL:
            start_nodes(cluster, add_site_to_config(cluster, "van", 2))
            edit_config(cluster, lambda text: text.replace("links:\n", "links:\n  - between: [lon, van]\n    round_trip: 250ms\n"))
            cluster.run_cli("site", "add", "van")
            time.sleep(3)  # Volumes poll the member list once a second.
        root = cluster.get_mount("lon")
        frames = write_frames(root + "/shot", 3)
        cluster.run_dev("kill", "lon")
        erase_disks(cluster, list_node_names(cluster, "lon"))
        time.sleep(5)
        if "--cut" in sys.argv:
            cluster.run_dev("partition", "lon")
            start_nodes(cluster, list_node_names(cluster, "lon"))
            if not poll_until(lambda: get_node_states(cluster)["lon-meta-1"] == "ready", 10, 0.5):
                cluster.run_dev("heal")
        cluster.run_dev("start", "lon")  # Returns once the site is ready and mounted.
        violations = [failure for failure in list_unreadable_files(root + "/shot", frames) if "No such file" in failure][:1]
        try:
            write_file(root + "/manifest.json", b"{}", sync=True)
            is_saved = True
        except OSError:
            is_saved = False
        cluster.run_dev("heal")
        cluster.run_dev("start", "van")
        if is_saved and not poll_until(lambda: os.path.exists(cluster.get_mount("van") + "/manifest.json"), 20, 1):
            violations.append(f"fsync and close of /manifest.json succeeded, but 20 s later van lists {os.listdir(cluster.get_mount('van'))} "
                              f"and lon reads {list_unreadable_files(root, {'manifest.json': b'{}'})}; problems: {get_status(cluster)['problems']}")
        check_promise(not violations, "; ".join(violations))


run_case(check_replaced_founder)
