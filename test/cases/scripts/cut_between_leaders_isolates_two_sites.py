#!/usr/bin/env python3
"""G5: if only the route between the leaders of two sites fails, nothing replicates, although eight of the nine pairs of voters are connected."""
from meta_helpers import *
from operator_helpers import *
from event_helpers import wait_for_site_field


def check_cut_between_leaders():
    with Cluster(mount_count=1, intra_site=True, **TWO_SITES) as cluster:
        write_frames(cluster.get_mount("lon") + "/shot", 1)
        sync_sites(cluster, "van")
        remote_node = wait_for_site_field(cluster, "van", "leader")
        if IS_CONTROL:
            remote_node = next(name for name in list_node_names(cluster, "van", "meta") if name != remote_node)
        cluster.run_dev("partition", wait_for_site_field(cluster, "lon", "leader"), remote_node)
        os.mkdir(cluster.get_mount("lon") + "/shot/take")
        error, duration = call_timed(write_file, cluster.get_mount("lon") + "/shot/manifest.json", b"{}")
        is_visible = poll_until(lambda: os.path.exists(cluster.get_mount("van") + "/shot/take"), 5)
        check_promise(is_visible and not error, f"a save in lon's own directory gave {describe_error(error)} after {duration:.0f} s; "
                                                f"van sees the new directory: {is_visible}; problems: {get_status(cluster)['problems']}")


run_case(check_cut_between_leaders)
