#!/usr/bin/env python3
# Expected to fail.
"""G7: at a cut-off site, a read of which only the first bytes are available returns those instead of an error. The next read gives EIO.

--control reads nothing before the cut.
"""
from cluster import *

FILE_SIZE, OFFSET, LENGTH = 64 << 20, 32 << 20, 24 << 20


def check_read():
    with Cluster(mount_count=1) as cluster:
        cluster.apply_policy([{"match": "/**", "durability": "site"}])
        write_file(cluster.get_mount("lon") + "/cache.bin", os.urandom(FILE_SIZE))
        cluster.run_cli("sync", cluster.get_mount("van"))
        with open(cluster.get_mount("van") + "/cache.bin", "rb", buffering=0) as file:
            if not IS_CONTROL:
                os.pread(file.fileno(), 4096, OFFSET)
            cluster.run_dev("partition", "van")
            try:
                length = len(os.pread(file.fileno(), LENGTH, OFFSET))
            except OSError:
                return
        check_promise(length == LENGTH, f"pread returned {length} of {LENGTH} bytes, before the end of the file")


run_case(check_read)
