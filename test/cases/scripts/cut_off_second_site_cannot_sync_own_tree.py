#!/usr/bin/env python3
# Expected to fail.
"""B14, G6: with two sites, `sync` and `verify` of a cut-off site's own directory fail, also in offline mode, so no farm task can run there.

With --control the site still reaches the bucket."""
from operator_helpers import *


def check_own_tree():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, **TWO_SITES) as cluster:
        shot = cluster.get_mount("van") + "/shot"
        os.mkdir(shot)
        cluster.apply_policy([dict(match="/shot/**", owner="van")])
        cluster.run_cli("wait", shot)
        cluster.run_dev("partition", "van", *(["lon"] if IS_CONTROL else []))
        wait_until(lambda: cluster.run_cli("site", "offline", "van", check=False).returncode == 0, 30, 1)
        write_frames(shot, 2)
        results = [cluster.run_cli(command, shot, check=False) for command in ("sync", "verify")]
        failures = [result.stderr for result in results if result.returncode]
        check_promise(not failures, f"van saved in its own directory, but: {failures}")


run_case(check_own_tree)
