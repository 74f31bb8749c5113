#!/usr/bin/env python3
# Expected to fail.
"""C1, C3: at a cut-off site, `sync` and `verify` exit with 0 for a path through a `latest` link that an unreachable site owns and has redirected."""
import os
from cluster import *


def check_sync():
    with Cluster(mount_count=1) as cluster:
        london, vancouver = cluster.get_mount("lon"), cluster.get_mount("van")
        os.makedirs(f"{vancouver}/shot/v002")
        cluster.run_cli("sync", f"{london}/shot/v002")
        # lon owns the root and the first render. van owns /shot, and so the link.
        first_render = "shot/v001" if IS_CONTROL else "renders/v001"
        os.makedirs(f"{london}/{first_render}")
        write_file(f"{london}/{first_render}/beauty.1001.exr", b"first render")
        os.symlink(f"../{first_render}", f"{vancouver}/shot/latest")
        cluster.run_cli("sync", f"{london}/shot/latest")
        cluster.run_dev("partition", "lon")
        write_file(f"{vancouver}/shot/v002/beauty.1001.exr", b"second render")
        os.symlink("v002", f"{vancouver}/shot/latest.new")
        os.rename(f"{vancouver}/shot/latest.new", f"{vancouver}/shot/latest")
        path = f"{london}/shot/latest/beauty.1001.exr"
        results = [cluster.run_cli(command, path, check=False) for command in ("sync", "verify")]
        exit_codes = [result.returncode for result in results]
        check_promise(0 not in exit_codes, f"sync and verify exited with {exit_codes} and warned {results[0].stderr!r}, but the path gives {read_file(path)!r}; "
                      "van, which is unreachable, has saved b'second render' under it")


run_case(check_sync)
