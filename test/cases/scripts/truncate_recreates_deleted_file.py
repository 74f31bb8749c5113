#!/usr/bin/env python3
"""G12: truncate(2) to size 0, at a site that has not yet seen the file's deletion, creates the file again. No order of the two calls does that.

With --control that site sees the deletion first."""
from storage_helpers import *


def check_truncate():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2) as cluster:
        lon, van = cluster.get_mount("lon"), cluster.get_mount("van")
        for index in range(5):
            name = f"/file-{index}"
            write_file(lon + name, b"content")
            cluster.run_cli("sync", van)
            os.unlink(lon + name)
            if IS_CONTROL:
                cluster.run_cli("sync", van)
            error, _ = time_call(os.truncate, van + name, 0)
            cluster.run_cli("sync", lon)
            check_promise(not os.path.exists(lon + name), f"{name} exists after its unlink and a truncate with error {error}")
        return f"the last truncate gave {error}"


run_case(check_truncate)
