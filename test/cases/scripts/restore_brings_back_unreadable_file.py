#!/usr/bin/env python3
"""G3, R20: after a retirement has removed a `durability: site` file, `restore` exits with 0 and makes it visible again, with no copy anywhere.

The control saves the file with global durability, and deletes it."""
from operator_helpers import *


def check_restore():
    with Cluster(mount_count=1, **TWO_SITES) as cluster:
        scratch = cluster.get_mount("lon") + "/scratch"
        cluster.apply_policy([] if IS_CONTROL else [dict(match="/scratch/**", durability="site")])
        cluster.run_cli("sync", cluster.get_mount("van"))  # The mount reads the policy.
        frames = write_frames(cluster.get_mount("van") + "/scratch", 1)
        cluster.run_cli("sync", cluster.get_mount("lon"))
        cluster.run_dev("kill", "van")
        cluster.run_cli("site", "retire", "van", "--heir", "lon", "--force")
        if IS_CONTROL:
            os.remove(scratch + "/frame.0000.exr")
        wait_until(lambda: not os.listdir(scratch), 20)
        restore = cluster.run_cli("restore", scratch, check=False)
        if os.listdir(scratch):
            failures = list_unreadable_files(scratch, frames)
            check_promise(not failures, f"`restore` exited with {restore.returncode} ({restore.stdout.strip()!r}): {failures}")


run_case(check_restore)
