#!/usr/bin/env python3
# Expected to fail.
"""F19, F20, G15: an ftruncate to the current size before a lock makes the lock keep stale content, which the unlock then saves whole."""
import fcntl, os
from cluster import *
from saves_helpers import *

SIZE = 8


def check_workers():
    with Cluster() as cluster:
        paths = get_paths(cluster, "tiles")
        write_file(paths[0], b"." * SIZE)
        with open_descriptor(paths[0], os.O_RDWR) as first, open_descriptor(paths[1], os.O_RDWR) as second:
            for descriptor in [] if IS_CONTROL else [first, second]:
                os.ftruncate(descriptor, SIZE)  # It changes neither the size nor any byte.
            for descriptor, offset, tile in (first, 0, b"AAAA"), (second, 4, b"BBBB"):
                fcntl.lockf(descriptor, fcntl.LOCK_EX, len(tile), offset)
                os.pwrite(descriptor, tile, offset)
                os.fsync(descriptor)
                fcntl.lockf(descriptor, fcntl.LOCK_UN, len(tile), offset)
        content = read_file(paths[0])
        check_promise(content == b"AAAABBBB", f"two mounts each locked, wrote and fsynced one range, but the file has {content!r}")


run_case(check_workers)
