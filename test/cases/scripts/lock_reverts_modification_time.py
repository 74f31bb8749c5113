#!/usr/bin/env python3
# Expected to fail.
"""G4, F18: after a lock moves a write descriptor to a newer version, stat on that mount gives the old version's mtime."""
import fcntl, os, time
from cluster import *
from saves_helpers import *

OLD_TIME = 1_700_000_000


def check_modification_time():
    with Cluster() as cluster:
        path, other_path = get_paths(cluster, "assets.db")
        write_file(path, b"old")
        os.utime(path, (OLD_TIME, OLD_TIME))
        with open_descriptor(path, os.O_RDWR) as descriptor:
            write_file(other_path, b"new")
            expected = os.stat(path).st_mtime
            if not IS_CONTROL:
                fcntl.lockf(descriptor, fcntl.LOCK_SH)
                fcntl.lockf(descriptor, fcntl.LOCK_UN)
            time.sleep(6)
            actual, content = os.stat(path).st_mtime, read_file(path)
        check_promise(actual == expected, f"stat gave mtime {expected:.0f}, and 6 s later the previous version's {actual:.0f}, with content {content!r}")


run_case(check_modification_time)
