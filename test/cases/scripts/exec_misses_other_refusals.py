#!/usr/bin/env python3
"""C2: `exec` exits with 0 after a write through a read-only bind mount, a denied mkdir, and a `shotfs rm` or `cp` that was refused.

With --control the task is denied an open instead."""
from cluster import *
from clients_helpers import *


def check_refusals():
    with Cluster(mount_count=1) as cluster:
        shot, bound = cluster.get_mount("lon") + "/shot", cluster.work_directory + "/bound"
        for directory in (shot, shot + "/frames", bound):
            os.mkdir(directory)
        os.chmod(shot + "/frames", 0o777)
        write_file(shot + "/approved", b"frame")
        os.symlink("v001", shot + "/frames/latest")
        os.symlink("v002", shot + "/frames/next")
        commands = [f"touch {shot}/denied"] if IS_CONTROL else [
            f"touch {bound}/frames/beauty.1001.exr", f"mkdir {shot}/v002", f"{BINARY} rm {shot}/approved", f"{BINARY} cp {shot}/frames/next {shot}/frames/latest"]
        subprocess.run(["mount", "--bind", "-o", "ro", shot, bound], check=True)
        try:
            missed = [command for command in commands if cluster.run_cli("exec", "--mount", shot, "--", "sh", "-c", "! " + command, check=False, **WITHOUT_KEY).returncode == 0]
        finally:
            subprocess.run(["umount", "--lazy", bound], check=True)
        check_promise(not missed, f"exec exited with 0 after the failure of {missed}")


run_case(check_refusals)
