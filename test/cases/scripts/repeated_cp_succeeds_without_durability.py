#!/usr/bin/env python3
# Expected to fail.
"""C6: at a cut-off site, a repeated `shotfs cp` of directories and symbolic links exits with 0, and the copy is lost with the site."""
import os, shutil
from cluster import *


def check_repeated_copy():
    with Cluster(mount_count=1) as cluster:
        root = cluster.get_mount("van")
        os.makedirs(f"{root}/shot/links/beauty")
        write_file(f"{root}/shot/hold.exr", b"frame")
        for number in range(1001, 1006):
            os.symlink("../../hold.exr", f"{root}/shot/links/beauty/beauty.{number}.exr")
        cluster.run_cli("sync", cluster.get_mount("lon"))
        if not IS_CONTROL:
            cluster.run_dev("partition", "van")
        exit_codes = []
        while len(exit_codes) < 2 and 0 not in exit_codes:  # docs/pipeline.md: this form finishes an interrupted copy.
            exit_codes.append(cluster.run_cli("cp", f"{root}/shot/links/.", f"{root}/shot/v001", check=False).returncode)
        if 0 not in exit_codes:
            return f"exit codes {exit_codes}"
        cluster.run_dev("kill", "van")
        cluster.run_cli("site", "retire", "van", "--heir", "lon", "--force")
        cluster.run_cli("sync", cluster.get_mount("lon"))
        copy = cluster.get_mount("lon") + "/shot/v001/beauty"
        names = os.listdir(copy) if os.path.isdir(copy) else []
        check_promise(len(names) == 5, f"the exit codes of cp were {exit_codes}, but after the loss of van the copy has {len(names)} of 5 entries")


run_case(check_repeated_copy)
