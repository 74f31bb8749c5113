#!/usr/bin/env python3
# Expected to fail.
"""R14: `wait PATH` reports alignment as soon as PATH is replaced by a rename, although the required site is cut off and has no copy."""
import os, subprocess
from cluster import *


def check_wait():
    with Cluster(mount_count=1) as cluster:
        directory = cluster.get_mount("lon") + "/assets"
        os.mkdir(directory)
        cluster.apply_policy([{"match": "/assets/**", "place_on": ["van"]}])
        cluster.run_dev("partition", "van")
        path = directory + "/bark.tx"
        write_file(path, os.urandom(200_000))
        waiter = subprocess.Popen([cluster.binary, "wait", path, "--timeout", "30s"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        time.sleep(12)  # Its initial sync gives up on van after at most 9 s.
        assert waiter.poll() is None
        write_file(path if IS_CONTROL else path + ".tmp", os.urandom(200_000))
        if not IS_CONTROL:
            os.rename(path + ".tmp", path)
        output = waiter.communicate(timeout=60)[0].strip()
        check_promise(waiter.returncode != 0, f"wait exited with 0 ({output}) while van, which must hold the file, was cut off throughout")


run_case(check_wait)
