#!/usr/bin/env python3
"""`verify --frames` exits with 0 although a pass has no frames, if the pass is a symbolic link to an empty or removed directory.

With --control the pass is an empty directory."""
from cluster import *


def check_passes():
    with Cluster(mount_count=1) as cluster:
        root, accepted_cases = cluster.get_mount("lon"), []
        os.mkdir(root + "/empty")
        for case in ["directory"] if IS_CONTROL else ["empty", "removed"]:
            shot = f"{root}/shot_{case}"
            os.makedirs(shot + "/beauty")
            for number in (1001, 1002):
                write_file(f"{shot}/beauty/beauty.{number}.exr", b"frame")
            if case in ("empty", "removed"):
                os.symlink("../" + case, shot + "/depth")
            else:
                os.mkdir(shot + "/depth")
            if cluster.run_cli("verify", shot, "--frames", "1001-1002", check=False).returncode == 0:
                accepted_cases.append(case)
        check_promise(not accepted_cases, f"verify exited with 0 without any depth frame in the cases {accepted_cases}")


run_case(check_passes)
