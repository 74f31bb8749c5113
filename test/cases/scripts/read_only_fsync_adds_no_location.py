#!/usr/bin/env python3
"""G2, B10: after a `durability: site` rule is withdrawn, fsync on a read-only descriptor succeeds while the file
is still at one site, with which it is then lost.

With --control the descriptor is open for writing too."""
from storage_helpers import *


def check_fsync():
    with Cluster(mount_count=1, bandwidth="20Mbit/s") as cluster:
        van, lon, content = cluster.get_mount("van"), cluster.get_mount("lon"), os.urandom(24 * MEBIBYTE)
        cluster.apply_policy([dict(match="/sim/**", durability="site")])
        cluster.run_cli("sync", van)
        os.mkdir(van + "/sim")
        write_file(van + "/sim/cache.bin", content)
        cluster.apply_policy([])
        cluster.run_cli("sync", van)
        with open(van + "/sim/cache.bin", "r+b" if IS_CONTROL else "rb", buffering=0) as file:
            os.fsync(file.fileno())
        cluster.run_dev("kill", "van")
        cluster.run_cli("site", "retire", "van", "--heir", "lon", "--force")
        time.sleep(3)
        result = read_in_subprocess(lon + "/sim/cache.bin", 90)
        check_promise(result == content, f"after a successful fsync under no rule, and the loss of van, the read gave: {result[:200]}")


run_case(check_fsync)
