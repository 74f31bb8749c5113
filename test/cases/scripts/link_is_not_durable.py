#!/usr/bin/env python3
# Expected to fail.
"""F2: link returns before a second site has it, so a file that is published by link loses that name with its site.

--control publishes by rename, which fails during the cut.
"""
import os
from cluster import *


def check_published_name():
    with Cluster(mount_count=1) as cluster:
        directory = cluster.get_mount("van") + "/shot"
        os.mkdir(directory)
        write_file(directory + "/manifest.tmp", b"v1\n")
        cluster.run_dev("partition", "van")
        try:
            (os.rename if IS_CONTROL else os.link)(directory + "/manifest.tmp", directory + "/manifest")
        except OSError as error:
            return f"the call failed: {error}"
        cluster.run_dev("kill", "van")
        cluster.run_cli("site", "retire", "van", "--heir", "lon", "--force")
        cluster.run_cli("sync", cluster.get_mount("lon"))
        names = os.listdir(cluster.get_mount("lon") + "/shot")
        check_promise("manifest" in names, f"link succeeded, but after the loss of its site the directory has only {names}")


run_case(check_published_name)
