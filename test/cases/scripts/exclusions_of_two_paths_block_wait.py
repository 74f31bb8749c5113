#!/usr/bin/env python3
"""R12: without a bucket, `wait` never passes for a deleted file whose earlier and present paths exclude all sites but one.

With --control the file is not deleted."""
from operator_helpers import *


def check_enforcement():
    with Cluster(mount_count=1) as cluster:
        cluster.run_dev("down")
        remove_location_from_config(cluster, "bucket")
        cluster.run_dev("up")
        root = cluster.get_mount("lon")
        cluster.apply_policy([dict(match="/**", place_on=["lon", "van", "mum"])])
        os.makedirs(root + "/kestrel/shot")
        os.mkdir(root + "/osprey")
        write_file(root + "/kestrel/shot/frame", os.urandom(300_000))
        cluster.run_cli("wait", root)
        if not IS_CONTROL:
            os.unlink(root + "/kestrel/shot/frame")
        os.rename(root + "/kestrel/shot", root + "/osprey/shot")
        cluster.apply_policy([{"match": "/kestrel/**", "exclude_from": ["mum"]}, {"match": "/osprey/**", "exclude_from": ["van"]}])
        result = cluster.run_cli("wait", root, "--timeout", "40s", check=False)
        check_promise(result.returncode == 0, result.stderr.strip())


run_case(check_enforcement)
