#!/usr/bin/env python3
"""R19: `restore --dry-run` passes a file that was lost with a retired site, and the restore then fails. With --control the file has a second copy."""
from clients_helpers import take_timestamp
from operator_helpers import *


def check_dry_run():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, **TWO_SITES) as cluster:
        scratch = cluster.get_mount("lon") + "/scratch"
        cluster.apply_policy([] if IS_CONTROL else [dict(match="/scratch/**", durability="site")])
        cluster.run_cli("sync", cluster.get_mount("van"))
        [name] = write_frames(cluster.get_mount("van") + "/scratch", 1)
        wait_until(lambda: os.path.exists(f"{scratch}/{name}"), 30)
        past_time = take_timestamp()
        os.remove(f"{scratch}/{name}")
        cluster.run_dev("kill", "van")
        cluster.run_cli("site", "retire", "van", "--heir", "lon", "--force")
        for flags in ([], ["--at", past_time]):
            dry_run, restore = (cluster.run_cli("restore", scratch, *flags, *mode, check=False) for mode in (["--dry-run"], []))
            check_promise(dry_run.returncode == restore.returncode, f"{flags}: --dry-run exited with {dry_run.returncode}, and the restore printed {restore.stderr!r}")
            check_promise(IS_CONTROL or name in dry_run.stderr, f"{flags}: --dry-run printed {dry_run.stderr!r}, expected {name}")


run_case(check_dry_run)
