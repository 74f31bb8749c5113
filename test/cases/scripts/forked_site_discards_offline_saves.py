#!/usr/bin/env python3
"""O10: a site starts once on new machines, without its meta and volume disks. Back on its current disks it must keep its offline saves, and serve them once the other site is retired."""
# Variant: --give-up
from operator_helpers import *
from event_helpers import wait_for_partition


def check_unmounted_site():
    with Cluster(mount_count=1, **TWO_SITES) as cluster:
        shot, names = cluster.get_mount("van") + "/shot", list_node_names(cluster, "van")
        earlier_frames = write_frames(shot, 2, prefix="earlier")
        cluster.run_dev("partition", "van")
        wait_for_partition(cluster, "van")
        cluster.run_cli("site", "offline", "van")
        frames = write_frames(shot, 10)
        time.sleep(2)  # The volumes' stamps cover the offline saves.
        cluster.run_dev("kill", "van")  # A power loss, after which the link is back.
        cluster.run_dev("heal")
        if not IS_CONTROL:
            for name in names:
                os.rename(cluster.get_data_directory(name), f"{cluster.work_directory}/disk-{name}")
            erase_state_directories(cluster, names)
            start_nodes(cluster, names)
            wait_until_healthy(cluster)
            stop_nodes(cluster, names)
            erase_disks(cluster, names)
            for name in names:
                os.rename(f"{cluster.work_directory}/disk-{name}", cluster.get_data_directory(name))
        start_nodes(cluster, names)
        if not IS_CONTROL:
            check_promise(poll_until(lambda: "has since run on other meta directories" in str(get_status(cluster)["problems"]), 40, 0.5),
                          f"van does not refuse the other branch: {get_status(cluster)['problems']}")
            cluster.run_dev("kill", "van")
            if "--give-up" in sys.argv:
                frames = earlier_frames
            else:
                cluster.run_dev("kill", "lon")
            start_nodes(cluster, list_node_names(cluster, "van", "volume"))
            start_nodes(cluster, list_node_names(cluster, "van", "meta"), "--restored")
            if "--give-up" not in sys.argv:
                wait_until(lambda: "no heartbeat from lon" in str(get_status(cluster)["problems"]), 40, 0.5)
                cluster.run_cli("site", "retire", "lon", "--heir", "van", "--force")
        is_ready = lambda: get_site_status(cluster, "van")["state"] == "ready"
        check_promise(poll_until(is_ready, 40, 0.5), f"van does not serve on its current disks: {get_status(cluster)['problems']}")
        restart_mount(cluster, "van")
        failures = list_unreadable_files(shot, frames)
        check_promise(not failures, f"{len(failures)} of {len(frames)} saved frames are gone: {failures[:2]}")


run_case(check_unmounted_site)
