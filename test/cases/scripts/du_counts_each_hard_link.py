#!/usr/bin/env python3
# Expected to fail.
"""R16: `shotfs du` counts the bytes of a hard-linked file once for each name."""
import os
from cluster import *

FILE_SIZE, NAME_COUNT = 1_000_000, 10


def check_usage():
    with Cluster(mount_count=1) as cluster:
        directory = cluster.get_mount("lon") + "/beauty"
        os.mkdir(directory)
        write_file(f"{directory}/beauty.1001.exr", os.urandom(FILE_SIZE))
        for index in range(1, NAME_COUNT):
            (os.symlink if IS_CONTROL else os.link)(f"{directory}/beauty.1001.exr", f"{directory}/beauty.{1001 + index}.exr")
        locations = json.loads(cluster.run_cli("du", directory, "--json").stdout)["locations"]
        byte_count = next(usage["bytes"] for usage in locations if usage["location"] == "lon")
        check_promise(byte_count == FILE_SIZE, f"du reports {byte_count} bytes at lon, which stores {FILE_SIZE}")


run_case(check_usage)
