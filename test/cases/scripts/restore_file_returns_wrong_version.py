#!/usr/bin/env python3
# Expected to fail.
"""R20: `restore FILE` exits with 0 and gives the path content that it did not hold before its last replacement."""
import os
from cluster import *


def check_undo():
    with Cluster(mount_count=1) as cluster:
        root, problems = cluster.get_mount("lon"), []

        def check_restore(path, expected, description):
            if cluster.run_cli("restore", path, check=False).returncode == 0 and read_file(path) != expected:
                problems.append(f"{description}: restore gave {read_file(path)!r}, expected {expected!r}")

        # Blender and many editors move the previous file to a backup name, and rename the new one into place.
        scene = f"{root}/scene.blend"
        write_file(scene, b"monday")
        write_file(scene + "@", b"tuesday")
        os.rename(scene + "@", scene)
        write_file(scene + "@", b"wednesday")
        if not IS_CONTROL:
            os.rename(scene, scene + "1")
        os.rename(scene + "@", scene)
        check_restore(scene, b"tuesday", "save with a backup name")

        # The replaced frame has a second hard link, and the writer of the new one called fsync halfway.
        frame = f"{root}/beauty.1001.exr"
        write_file(frame, b"first render")
        if not IS_CONTROL:
            os.link(frame, f"{root}/published.1001.exr")
        with open(frame + ".tmp", "wb", buffering=0) as output:
            output.write(b"half of ")
            os.fsync(output.fileno())
            output.seek(0)
            output.write(b"second render")
        os.rename(frame + ".tmp", frame)
        check_restore(frame, b"first render", "replacement of a hard-linked file")
        check_promise(not problems, "; ".join(problems))


run_case(check_undo)
