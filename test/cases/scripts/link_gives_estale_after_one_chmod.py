#!/usr/bin/env python3
# Expected to fail.
"""F18, G16: one chmod of a directory on another mount, however long ago, fails the next `ln ../v1/frame frame` in it with ESTALE."""
import os, subprocess, time
from cluster import *


def check_link():
    with Cluster() as cluster:
        root = cluster.get_mount("lon")
        os.mkdir(root + "/v1")
        os.mkdir(root + "/v2")
        write_file(root + "/v1/frame", b"pixels")
        shell = subprocess.Popen(["sh", "-c", "echo; read line; ln ../v1/frame frame"], cwd=root + "/v2", text=True,
                                 stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        shell.stdout.readline()
        if not IS_CONTROL:
            os.chmod(cluster.get_mount("lon", 2) + "/v2", 0o775)
        time.sleep(10)
        error = shell.communicate("\n", timeout=60)[1]
        check_promise(shell.returncode == 0, f"10 s after a single chmod, ln gave {error!r}")


run_case(check_link)
