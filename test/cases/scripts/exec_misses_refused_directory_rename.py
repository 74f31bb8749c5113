#!/usr/bin/env python3
# Expected to fail.
"""C2: `exec` exits with 0 after the rename of a directory out of an unwritable one was denied. With --control a file is renamed."""
from cluster import *
from clients_helpers import WITHOUT_KEY
from limits_helpers import NEAR_SITES


def check_task():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster:
        root = cluster.get_mount("lon")
        subprocess.run("umask 0; mkdir -m 755 work; mkdir work/take publish; echo new > work/frame", shell=True, check=True, cwd=root)
        name = "frame" if IS_CONTROL else "take"
        use_source = f"for _ in $(seq 20); do test -e work/{name}; sleep 0.01; done; "  # The kernel caches only an entry in use, and for under 0.25 s.
        for task in (f"mv work/{name} publish/v001", f"mv work/{name} publish") * 5:
            result = cluster.run_cli("exec", "--mount", root, "--", "sh", "-c", use_source + task + "; true", check=False, cwd=root, **WITHOUT_KEY)
            assert "Permission denied" in result.stderr, result.stderr
            check_promise(result.returncode != 0, f"exec exited with 0 after the denial of `{task}`")
        task = "mkdir publish/take publish/other; mv publish/other work/take; mv publish/take work/take"
        result = cluster.run_cli("exec", "--mount", root, "--", "sh", "-ec", task, check=False, cwd=root, **WITHOUT_KEY)
        check_promise(result.returncode == 0, f"`{task}` is permitted, but failed: {result.stderr}")


run_case(check_task)
