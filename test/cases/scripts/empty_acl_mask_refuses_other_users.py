#!/usr/bin/env python3
"""F18: Linux ignores an ACL whose mask is empty, but the owner site applies it, so it refuses a removal that the kernel allows.

--control sets no ACL. It needs root and setfacl."""
from cluster import *


def check_removal():
    with Cluster() as cluster:
        directory = cluster.get_mount("lon") + "/drop"
        os.mkdir(directory)
        if not IS_CONTROL:
            subprocess.run(["setfacl", "-m", "u:4201:rwx", directory], check=True)
        os.chmod(directory, 0o707)
        result = subprocess.run(["sh", "-ec", "echo a > f; mv f g; rm g"], cwd=directory, user=4201, group=4201, extra_groups=[], capture_output=True, text=True)
        check_promise(result.returncode == 0, result.stderr)


run_case(check_removal)
