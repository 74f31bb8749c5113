#!/usr/bin/env python3
# Expected to fail.
"""G2, B10: after a `durability: site` rule is withdrawn, fsync and close of an append succeed while the file's earlier chunks
are still at one site. The loss of that site then removes the whole file, with the appended bytes.

With --control the same bytes are written at the same offset without O_APPEND."""
from storage_helpers import *


def check_append():
    with Cluster(mount_count=1, bandwidth="20Mbit/s") as cluster:
        van, lon, content = cluster.get_mount("van"), cluster.get_mount("lon"), os.urandom(24 * MEBIBYTE)
        cluster.apply_policy([dict(match="/sim/**", durability="site")])
        cluster.run_cli("sync", van)
        os.mkdir(van + "/sim")
        write_file(van + "/sim/cache.bin", content)
        cluster.apply_policy([])
        cluster.run_cli("sync", van)
        with open(van + "/sim/cache.bin", "r+b" if IS_CONTROL else "ab", buffering=0) as file:
            file.seek(0, os.SEEK_END)
            file.write(b"last step")
            os.fsync(file.fileno())
        cluster.run_dev("kill", "van")
        cluster.run_cli("site", "retire", "van", "--heir", "lon", "--force")
        time.sleep(3)
        result = read_in_subprocess(lon + "/sim/cache.bin", 90)
        check_promise(result == content + b"last step", f"after a successful fsync and close under no rule, and the loss of van, the read gave: {result}")


run_case(check_append)
