#!/usr/bin/env python3
"""O10: a site starts once with its meta and volume disks unmounted. Back on its current disks, it discards its offline saves without --restored, and stays down.

With --leftovers the mount points have old data directories, as after an earlier start without the disks."""
# Variant: --leftovers
from operator_helpers import *
from event_helpers import wait_for_partition


def check_unmounted_site():
    with Cluster(mount_count=1, **TWO_SITES) as cluster:
        shot, names = cluster.get_mount("van") + "/shot", list_node_names(cluster, "van")
        write_frames(shot, 2, prefix="earlier")
        if "--leftovers" in sys.argv:
            cluster.run_dev("pause", "van")
            for name in names:
                copy_directory(cluster.get_data_directory(name), f"{cluster.work_directory}/old-{name}")
            cluster.run_dev("resume", "van")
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
                if "--leftovers" in sys.argv:
                    os.rename(f"{cluster.work_directory}/old-{name}", cluster.get_data_directory(name))
            start_nodes(cluster, names)
            check_promise(not poll_until(lambda: get_site_status(cluster, "van")["state"] == "ready", 15, 0.5), "van serves without its offline saves")
            stop_nodes(cluster, names)
            erase_disks(cluster, names)
            for name in names:
                os.rename(f"{cluster.work_directory}/disk-{name}", cluster.get_data_directory(name))
        start_nodes(cluster, names)
        is_ready = lambda: get_site_status(cluster, "van")["state"] == "ready" and not get_status(cluster)["problems"]
        check_promise(poll_until(is_ready, 25, 0.5), f"van does not serve on its current disks: {get_status(cluster)['problems']}")
        restart_mount(cluster, "van")
        failures = list_unreadable_files(shot, frames)
        check_promise(not failures, f"{len(failures)} of {len(frames)} saved frames are gone: {failures[:2]}")


run_case(check_unmounted_site)
