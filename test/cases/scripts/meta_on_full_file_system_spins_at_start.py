#!/usr/bin/env python3
"""A meta node starts on a full file system. It neither listens nor exits, and logs thousands of lines a second until space is freed.

With --control the disk is not filled."""
import contextlib
from operator_helpers import *

NAME = "lon-meta-1"


def check_start():
    with Cluster(mount_count=1, volume_nodes=2, **ONE_SITE) as cluster:
        write_frames(cluster.get_mount("lon") + "/shot", 4)
        directory = cluster.get_data_directory(NAME)
        cluster.run_dev("kill", NAME)
        os.rename(directory, directory + ".old")
        os.mkdir(directory)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "tmpfs", directory], check=True)
        try:
            subprocess.run(["cp", "-a", directory + ".old/.", directory], check=True)
            with contextlib.suppress(OSError):
                write_file(directory + "/filler", bytes(0 if IS_CONTROL else 100 << 20))
            with contextlib.suppress(subprocess.TimeoutExpired):
                cluster.run_dev("start", NAME, check=False, timeout=5)
            lines = read_file(f"{cluster.directory}/logs/{NAME}.log").decode().splitlines()
            check_promise(len(lines) < 200, f"{NAME} logged {len(lines)} lines within 5 s of its start, such as: {lines[-2]}")
        finally:
            cluster.run_dev("kill", NAME, check=False)
            subprocess.run(["umount", "--lazy", directory])


run_case(check_start)
