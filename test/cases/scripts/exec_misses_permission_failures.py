#!/usr/bin/env python3
# Expected to fail.
"""C2, C4: `exec` and the task wrapper exit with 0 although the renderer got EACCES for an input and for every frame."""
import os
from cluster import *
from clients_helpers import *


def check_task():
    with Cluster(mount_count=1) as cluster:
        root = cluster.get_mount("lon")
        for name in ("assets", "frames"):
            os.mkdir(f"{root}/{name}")
            os.chmod(f"{root}/{name}", 0o777)
        paths = [f"{root}/assets/bark.tx"] + [f"{root}/frames/beauty.{number}.exr" for number in (1001, 1002)]
        for path, mode in zip(paths, (0o600, 0o644, 0o644)):  # Another user saved the texture and the previous render.
            write_file(path, b"old")
            os.chmod(path, 0o666 if IS_CONTROL else mode)
        renderer = f"cat {paths[0]}; printf new > {paths[1]}; printf new > {paths[2]}; exit 0"
        # These are the checked steps of examples/farm-task.sh.
        for arguments in (("sync", f"{root}/assets"), ("exec", "--mount", root, "--", "bash", "-c", renderer), ("verify", f"{root}/frames", "--frames", "1001-1002")):
            result = cluster.run_cli(*arguments, check=False, **WITHOUT_KEY)
            if result.returncode != 0:
                return f"{arguments[0]} exited with {result.returncode}"
        contents = [read_file(path) for path in paths[1:]]
        check_promise(contents == [b"new"] * 2, f"exec and verify exited with 0, but the input was not read and the frames are still {contents}")


run_case(check_task)
