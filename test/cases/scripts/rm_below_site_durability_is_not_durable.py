#!/usr/bin/env python3
"""`shotfs rm` and `cp` of a tree with `durability: global` exit with 0 at a cut-off site if its parent has `durability: site`.

After the loss of that site the removed tree is back and the copy is missing. With --control there is no rule."""
from cluster import *


def check_commands():
    with Cluster(mount_count=1) as cluster:
        work, surviving_work = cluster.get_mount("van") + "/work", cluster.get_mount("lon") + "/work"
        if not IS_CONTROL:
            cluster.apply_policy([dict(match="/work/**", durability="site"), dict(match="/work/*/publish/**", durability="global")])
        for directory in ("sh010/publish", "sh020/links"):
            os.makedirs(f"{work}/{directory}")
        write_file(work + "/sh010/publish/manifest.json", b"{}")
        os.symlink("v003", work + "/sh020/links/latest")
        cluster.run_cli("sync", surviving_work)
        cluster.run_dev("partition", "van")
        removal = cluster.run_cli("rm", work + "/sh010/publish", check=False)
        copy = cluster.run_cli("cp", work + "/sh020/links", work + "/sh020/publish", check=False)
        cluster.run_dev("kill", "van")
        violations = []
        if removal.returncode == 0 and os.path.exists(surviving_work + "/sh010/publish/manifest.json"):
            violations.append("rm exited with 0, but the manifest still exists")
        if copy.returncode == 0 and not os.path.islink(surviving_work + "/sh020/publish/latest"):
            violations.append("cp exited with 0, but its link is lost")
        check_promise(not violations, "; ".join(violations))


run_case(check_commands)
