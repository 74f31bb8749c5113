#!/usr/bin/env python3
# Expected to fail.
"""C2: `exec` exits with 0 after EROFS from a read-only bind mount that the task reached through a symbolic link. With --control there is no link."""
from clients_helpers import *
from limits_helpers import *


def check_refusal():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster:
        root, bound, link = cluster.get_mount("lon"), cluster.work_directory + "/bound", cluster.work_directory + "/link"
        os.mkdir(bound)
        os.symlink(bound, link)
        subprocess.run(["mount", "--bind", "-o", "ro", root, bound], check=True)
        try:
            result = cluster.run_cli("exec", "--mount", root, "--", "sh", "-c", f"! touch {bound if IS_CONTROL else link}/frame", check=False, **WITHOUT_KEY)
        finally:
            subprocess.run(["umount", "--lazy", bound], check=True)
        check_promise(result.returncode == 1, f"exec exited with {result.returncode} after {result.stderr!r}")


run_case(check_refusal)
