#!/usr/bin/env python3
# Expected to fail.
"""K1: two workstations at two sites both get an exclusive byte-range lock, if their handles are read-only.

--control connects both to one gateway. It needs smbd and SHOTFS_SOURCE.
"""
from cluster import *
from clients_helpers import *


def check_locks():
    with Cluster(mount_count=1) as cluster, SambaServer(cluster, cluster.get_mount("lon")) as lon, SambaServer(cluster, cluster.get_mount("van")) as van:
        write_file(cluster.get_mount("lon") + "/project.lock", b"lock")
        cluster.run_cli("sync", cluster.get_mount("van"))
        first, second = SmbClient(lon), SmbClient(lon if IS_CONTROL else van)
        first.lock_range(first.open_file("project.lock"), 0, 1)
        handle = second.open_file("project.lock")
        try:
            second.lock_range(handle, 0, 1)
        except SmbError as error:
            return f"the second lock was refused with {error}"
        raise Violation("both workstations hold an exclusive lock on byte 0")


run_case(check_locks)
