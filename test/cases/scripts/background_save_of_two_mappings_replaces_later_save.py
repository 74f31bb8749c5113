#!/usr/bin/env python3
"""B4, G13, F7: if two closed opens map a file, its background save waits out a short cut and replaces a save that followed both munmap calls.

With --control there is one open.
"""
from mapping_helpers import *
from meta_helpers import *


def check_later_save():
    with Cluster(mount_count=1) as cluster:
        lon_path, van_path = cluster.get_mount("lon") + "/frame", cluster.get_mount("van") + "/frame"
        write_file(lon_path, bytes(SIZE))
        sync_sites(cluster, "van")
        addresses = [map_and_close(van_path)[0] for _ in range(1 if IS_CONTROL else 2)]
        cluster.run_dev("partition", "van")
        ctypes.memset(addresses[0], ord("m"), SIZE)
        for address in addresses:
            libc.munmap(address, SIZE)
            time.sleep(0.5)
        write_file(lon_path, b"later")
        cluster.run_dev("heal")
        check_promise(not poll_until(lambda: read_file(lon_path) != b"later", 10), "earlier stores replaced a confirmed save")


run_case(check_later_save)
