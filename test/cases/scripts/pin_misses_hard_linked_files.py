#!/usr/bin/env python3
# Expected to fail.
"""R15: a pin does not cover a file in the pinned tree that also has a hard link in an older directory outside it."""
import os
from cluster import *


def check_pin():
    with Cluster(mount_count=1) as cluster:
        root, pinned = cluster.get_mount("lon"), cluster.get_mount("van") + "/publish"
        cluster.apply_policy([{"match": "/**", "place_on": ["mum"]}])  # No off-site copy goes to van.
        os.mkdir(f"{root}/work")
        os.mkdir(f"{root}/publish")
        cluster.run_cli("sync", pinned)
        cluster.run_cli("prefetch", pinned, "--pin", "1h")
        write_file(f"{root}/work/bark.tx", os.urandom(300_000))
        (os.rename if IS_CONTROL else os.link)(f"{root}/work/bark.tx", f"{root}/publish/bark.tx")
        write_file(f"{root}/publish/bark.tx", os.urandom(300_000))
        time.sleep(20)
        cluster.run_dev("partition", "van")
        try:
            read_file(f"{pinned}/bark.tx")
        except OSError as error:
            raise Violation(f"van had not fetched publish/bark.tx 20 s after its save, despite the pin: once cut off, it gives {error.strerror}")


run_case(check_pin)
