#!/usr/bin/env python3
"""C1, B15: with two sites, `sync` and `verify` at a site in offline mode exit with 0, although the other site has saved a newer frame at that path.

--control omits offline mode."""
from operator_helpers import *
from meta_helpers import *


def check_sync():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, **TWO_SITES) as cluster:
        lon, van = cluster.get_mount("lon"), cluster.get_mount("van")
        os.makedirs(lon + "/show/shot")
        write_file(lon + "/show/shot/frame.1001.exr", b"old")
        cluster.run_cli("owner", lon + "/show/shot", "van")
        wait_until_healthy(cluster)
        cluster.run_dev("partition", "van")
        assert IS_CONTROL or poll_until(lambda: cluster.run_cli("site", "offline", "van", check=False).returncode == 0, 60, 0.5)
        if call_timed(os.rename, lon + "/show", lon + "/show.old")[0]:
            return "lon's rename failed"
        os.makedirs(lon + "/show/shot")
        write_file(lon + "/show/shot/frame.1001.exr", b"new")
        passed = [command for command in ("sync", "verify") if cluster.run_cli(command, van + "/show/shot", check=False).returncode == 0]
        check_promise(not passed or read_file(van + "/show/shot/frame.1001.exr") == b"new", f"{passed} exited with 0 at van, which then read the old frame")


run_case(check_sync)
