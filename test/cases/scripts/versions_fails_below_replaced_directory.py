#!/usr/bin/env python3
# Expected to fail.
"""R17: `versions PATH` fails with ENOTDIR for a retained file if a regular file now has the name of its directory."""
import os, shutil
from cluster import *


def check_versions():
    with Cluster(mount_count=1) as cluster:
        directory = cluster.get_mount("lon") + "/cache"
        os.mkdir(directory)
        write_file(f"{directory}/smoke.1001.vdb", b"frame")
        shutil.rmtree(directory)
        if not IS_CONTROL:
            write_file(directory, b"moved to the archive")
        result = cluster.run_cli("versions", f"{directory}/smoke.1001.vdb", check=False)
        check_promise(result.returncode == 0 and "version 1" in result.stdout, f"versions exited with {result.returncode}: {result.stderr.strip()}")


run_case(check_versions)
