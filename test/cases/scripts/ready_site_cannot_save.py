#!/usr/bin/env python3
# Variant: --drained
"""M2, M1: `status` calls a site `ready` although every save there fails.

By default all its meta disks are full (needs root, for a tmpfs), and `status --check` passes too.
With --drained, one of three volumes is drained and another has stopped.
"""
import sys
from operator_helpers import *


def check_status_against_save(cluster):
    time.sleep(5)
    state, problems = get_site_status(cluster, "lon")["state"], get_status(cluster)["problems"]
    try:
        write_frames(cluster.get_mount("lon") + "/shot", 1, prefix="later")
    except OSError as error:
        check_promise(state != "ready", f"lon was {state!r} with the problems {problems}, but a save failed: {error.strerror}")


def check_drained_site():
    with Cluster(mount_count=1, **TWO_SITES) as cluster:
        write_frames(cluster.get_mount("lon") + "/shot", 3)
        if not IS_CONTROL:
            cluster.run_cli("node", "drain", "lon-volume-1")
        cluster.run_dev("kill", "lon-volume-2")
        check_status_against_save(cluster)


def check_full_meta_disks():
    with Cluster(mount_count=1, **TWO_SITES) as cluster:
        write_frames(cluster.get_mount("lon") + "/shot", 3)
        disk, names = cluster.work_directory + "/meta-disk", list_node_names(cluster, "lon", "meta")
        os.mkdir(disk)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk], check=True)
        try:
            stop_nodes(cluster, names)
            for name in names:
                shutil.move(cluster.get_data_directory(name), disk)
                os.symlink(f"{disk}/{name}", cluster.get_data_directory(name))
            start_nodes(cluster, names)
            wait_until_healthy(cluster)
            if not IS_CONTROL:  # The reserve is an eighth of so small a disk.
                subprocess.run(["fallocate", "-l", str(shutil.disk_usage(disk).free - (40 << 20)), disk + "/filler"], check=True)
            check_status_against_save(cluster)
        finally:
            subprocess.run(["umount", "-l", disk])


run_case(check_drained_site if "--drained" in sys.argv else check_full_meta_disks)
