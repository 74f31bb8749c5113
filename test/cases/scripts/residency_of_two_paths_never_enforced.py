#!/usr/bin/env python3
"""R12: residency rules for two disjoint trees are not enforced if a directory with a deleted file has moved from one to the other."""
from cluster import *


def check_enforcement():
    with Cluster(mount_count=1) as cluster:
        root = cluster.get_mount("lon")
        os.makedirs(root + "/kestrel/shot")
        os.mkdir(root + "/osprey")
        write_file(root + "/kestrel/shot/frame", os.urandom(300_000))
        cluster.run_cli("wait", root)
        if not IS_CONTROL:
            os.unlink(root + "/kestrel/shot/frame")
        os.rename(root + "/kestrel/shot", root + "/osprey/shot")
        cluster.apply_policy([{"match": "/kestrel/**", "confine_to": ["lon", "van"]}, {"match": "/osprey/**", "confine_to": ["van", "mum"]}])
        result = cluster.run_cli("wait", root, "--timeout", "40s", check=False)
        check_promise(result.returncode == 0, result.stderr.strip())


run_case(check_enforcement)
