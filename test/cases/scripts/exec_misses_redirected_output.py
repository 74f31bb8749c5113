#!/usr/bin/env python3
# Expected to fail.
"""C2: `shotfs exec -- COMMAND > FILE` exits with 0 and names nothing although FILE, the command's output, fails to save."""
import os, subprocess
from cluster import *


def check_redirect():
    with Cluster() as cluster:
        directory = cluster.get_mount("van") + "/frames"
        os.mkdir(cluster.get_mount("lon") + "/frames")
        cluster.run_cli("sync", directory)
        path = directory + "/beauty.1001.exr"
        write_file(path, b"first render")
        cluster.run_dev("partition", "van")
        task = f"sh -c 'printf second > {path}; true'" if IS_CONTROL else f"printf second > {path}"
        result = subprocess.run(["bash", "-c", f"{cluster.binary} exec --mount {directory} -- {task}"], capture_output=True, text=True, timeout=100)
        saved = read_file(cluster.get_mount("van", 2) + "/frames/beauty.1001.exr")
        check_promise(result.returncode != 0 or saved == b"second", f"exec exited with 0 and printed {result.stderr!r}, but the save failed and the file is still {saved!r}")


run_case(check_redirect)
