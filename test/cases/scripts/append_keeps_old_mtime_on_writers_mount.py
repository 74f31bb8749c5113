#!/usr/bin/env python3
# Expected to fail.
"""F3, G4: while a log is open with O_APPEND, the writer's mount reports the mtime of the open, whatever has been saved since."""
import os, time
from cluster import *


def check_append_mtime():
    with Cluster() as cluster:
        path, other_path = cluster.get_mount("lon") + "/task.log", cluster.get_mount("lon", 2) + "/task.log"
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | (0 if IS_CONTROL else os.O_APPEND), 0o644)
        for _ in range(10):
            time.sleep(1)
            os.write(descriptor, b"progress\n")
        os.fsync(descriptor)
        other_mtime, own_mtime = os.stat(other_path).st_mtime, os.stat(path).st_mtime
        os.close(descriptor)
        check_promise(other_mtime - own_mtime < 0.5,
                      f"after fsync, stat on the writer's mount gave an mtime {other_mtime - own_mtime:.1f} s older than another mount had just shown")


run_case(check_append_mtime)
