#!/usr/bin/env python3
"""`exec` exits with 0 after permissions denied the open of an input directory.

With --control the task's denied call is the open of a file."""
from cluster import *
from clients_helpers import *

TASKS = ["cat textures/bark.tx"] if IS_CONTROL else ["cp -R textures work/"]


def check_tasks():
    with Cluster(mount_count=1) as cluster:
        root, accepted_tasks = cluster.get_mount("lon"), []
        subprocess.run("mkdir -m 700 textures; mkdir frames work; echo old | tee textures/bark.tx > frames/beauty.1001.exr;"
                       f"echo new > work/frame; chown -R {WITHOUT_KEY['user']} work", shell=True, check=True, cwd=root)
        for task in TASKS:
            result = cluster.run_cli("exec", "--mount", root, "--", "sh", "-c", task + "; true", check=False, cwd=root, **WITHOUT_KEY)
            assert "Permission denied" in result.stderr, result.stderr
            if result.returncode == 0:
                accepted_tasks.append(task)
        check_promise(not accepted_tasks, f"exec exited with 0 after the denial of {accepted_tasks}")


run_case(check_tasks)
