#!/usr/bin/env python3
# Expected to fail.
"""R18: `restore --at` is not atomic per file: paths that exist before and after it are missing meanwhile."""
import os, subprocess
from cluster import *
from clients_helpers import *

FRAME_COUNT = 20


def check_restore():
    with Cluster(mount_count=1) as cluster:
        directory = cluster.get_mount("lon") + "/beauty"
        os.mkdir(directory)
        names = [f"beauty.{1001 + index}.exr" for index in range(FRAME_COUNT + 1)]
        for name in names[:-1]:
            write_file(f"{directory}/{name}", name.encode())
        past_time = take_timestamp()
        for index in reversed(range(FRAME_COUNT)):
            if IS_CONTROL:
                write_file(f"{directory}/new", b"re-rendered")
            os.rename(f"{directory}/{'new' if IS_CONTROL else names[index]}", f"{directory}/{names[index + 1]}")  # Renumber by one frame.
        restore = subprocess.Popen([cluster.binary, "restore", cluster.get_mount("van") + "/beauty", "--at", past_time], stdout=subprocess.DEVNULL)
        missing = set()
        while restore.poll() is None:
            missing |= {name for name in names[1:-1] if not os.path.exists(f"{directory}/{name}")}
        assert restore.returncode == 0
        check_promise(not missing, f"{len(missing)} of {FRAME_COUNT - 1} frames that exist both before and after the restore gave ENOENT during it")


run_case(check_restore)
