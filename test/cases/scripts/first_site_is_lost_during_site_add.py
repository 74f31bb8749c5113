#!/usr/bin/env python3
# Variant: complete
"""G2, G16, O6: saves that the first site acknowledges while the second copies the namespace survive the loss of the first.

It is lost before the new site serves, and rebuilt; or, with the argument `complete`, as soon as `site add` returns, and retired."""
from concurrent.futures import ThreadPoolExecutor
from operator_helpers import *
from event_helpers import wait_for_reload


def check_loss_during_site_add():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, **ONE_SITE) as cluster:
        shot, lon_names, frames = cluster.get_mount("lon") + "/shot", list_node_names(cluster, "lon"), {}

        def save_frames(count, size):
            try:
                frames.update(write_frames(shot, count, size=size, prefix=f"frame{len(frames)}"))
            except OSError as error:
                raise Violation(f"a save at lon failed: {error.strerror}")

        save_frames(20, 60_000)
        names = add_site_to_config(cluster, "van", 2)
        edit_config(cluster, lambda text: text.replace("links:\n", "links:\n  - between: [lon, van]\n    round_trip: 160ms\n    bandwidth: 8Mbit/s\n"))
        wait_for_reload(cluster)
        start_nodes(cluster, names)
        if "complete" in sys.argv:
            addition = ThreadPoolExecutor().submit(cluster.run_cli, "site", "add", "van")
            while not addition.done():
                save_frames(1, 100_000 if len(frames) % 8 == 0 else 1000)
            addition.result()
            cluster.run_dev("kill", "lon")
            cluster.run_cli("site", "retire", "lon", "--heir", "van", "--force")
        else:
            cluster.run_dev("partition", "van")
            addition = ThreadPoolExecutor().submit(cluster.run_cli, "site", "add", "van")
            is_member = lambda: any((link["from"], link["to"]) == ("lon", "van") and link["lag_records"] is not None for link in get_status(cluster)["links"])
            assert poll_until(is_member, 60, 0.2), "lon has not committed the addition"
            save_frames(2, 100_000)
            cluster.run_dev("kill", "lon")
            erase_disks(cluster, lon_names)
            cluster.run_dev("heal")
            start_nodes(cluster, lon_names)
            assert poll_until(lambda: cluster.run_cli("site", "rebuild", "lon", check=False).returncode == 0, 60, 1), "lon cannot be rebuilt"
            addition.result()
        restart_mount(cluster, "van")
        failures = list_unreadable_files(cluster.get_mount("van") + "/shot", frames)
        check_promise(not failures, f"van lacks saved frames: {failures}")


run_case(check_loss_during_site_add)
