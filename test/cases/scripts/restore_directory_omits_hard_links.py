#!/usr/bin/env python3
# Expected to fail.
"""R20: after `rm -r`, `restore DIRECTORY` exits with 0 but brings back only one name of each hard-linked file."""
import os, shutil
from cluster import *


def check_undeletion():
    with Cluster(mount_count=1) as cluster:
        directory = cluster.get_mount("lon") + "/beauty"
        os.mkdir(directory)
        names = [f"beauty.{number}.exr" for number in range(1001, 1011)]
        write_file(f"{directory}/{names[0]}", b"held frame")
        for name in names[1:]:
            (shutil.copyfile if IS_CONTROL else os.link)(f"{directory}/{names[0]}", f"{directory}/{name}")
        shutil.rmtree(directory)
        result = cluster.run_cli("restore", directory, check=False)
        if result.returncode != 0:
            return result.stderr
        restored = sorted(os.listdir(directory))
        check_promise(restored == names, f"restore exited with 0 ({result.stdout.strip()}), but brought back {len(restored)} of {len(names)} frames: {restored}")


run_case(check_undeletion)
