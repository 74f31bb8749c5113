#!/usr/bin/env python3
"""C2: `shotfs exec` exits with 0 and names nothing after a descendant's `shotfs cp` failed to read and save a frame.

--control uses cp(1).
"""
from cluster import *


def check_exec():
    with Cluster(mount_count=1) as cluster:
        cluster.apply_policy([dict(match="/secret/**", exclude_from=["van"])])
        os.mkdir(cluster.get_mount("lon") + "/secret")
        root = cluster.get_mount("van")
        write_file(root + "/frame.exr", os.urandom(200_000))
        cluster.run_cli("sync", root)
        program = "cp" if IS_CONTROL else cluster.binary + " cp"
        result = cluster.run_cli("exec", "--mount", root, "--", "sh", "-c", f"{program} frame.exr secret/frame.exr; echo copy=$?", cwd=root, check=False)
        if "copy=1" not in result.stdout:
            raise RuntimeError(f"the copy did not fail: {result}")
        check_promise(result.returncode == 1, f"exec exited with {result.returncode} after {result.stderr!r}")


run_case(check_exec)
