#!/usr/bin/env python3
"""C2: `exec` fails a successful `mv ../../work/sh010/beauty beauty` in an unwritable publish/sh010. With --control the source's parent has another name."""
from cluster import *
from clients_helpers import WITHOUT_KEY
from limits_helpers import NEAR_SITES


def check_task():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster:
        root = cluster.get_mount("lon")
        source = "work/sh020/beauty" if IS_CONTROL else "work/sh010/beauty"
        subprocess.run(f"umask 0; mkdir -p {source} publish/sh010/beauty; chmod 755 publish/sh010", shell=True, check=True, cwd=root)
        time.sleep(1.5)  # The kernel's cached entry of the destination expires.
        result = cluster.run_cli("exec", "--mount", root, "--", "mv", "../../" + source, "beauty", check=False, cwd=root + "/publish/sh010", **WITHOUT_KEY)
        assert os.path.isdir(root + "/publish/sh010/beauty/beauty"), result.stderr
        check_promise(result.returncode == 0, f"mv succeeded, but exec exited with {result.returncode}: {result.stderr}")


run_case(check_task)
