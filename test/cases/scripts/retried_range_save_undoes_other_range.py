#!/usr/bin/env python3
# Expected to fail.
"""G13, F20, E6: `errors --retry` of a save under a range lock erases a range that another mount had saved."""
import contextlib, fcntl, os, time
from cluster import *
from saves_helpers import *


def check_retry():
    with Cluster() as cluster:
        path, other_path = get_paths(cluster, "records")
        write_file(path, b"........")
        with open_descriptor(path, os.O_RDWR) as descriptor:
            fcntl.lockf(descriptor, fcntl.LOCK_EX, 4, 0)
            with open(other_path, "r+b", buffering=0) as other:
                fcntl.lockf(other, fcntl.LOCK_EX, 4, 4)
                os.pwrite(other.fileno(), b"BBBB", 4)
                os.fsync(other.fileno())
            if not IS_CONTROL:
                cluster.run_dev("partition", "lon")
            for record in b"aaaa", b"AAAA":
                os.pwrite(descriptor, record, 0)
                with contextlib.suppress(OSError):
                    os.fsync(descriptor)
        cluster.run_dev("heal")
        time.sleep(5)
        wait_until(lambda: cluster.run_cli("errors", cluster.get_mount("lon"), "--retry", check=False).returncode == 0, 15, 1)
        content = read_file(other_path)
        check_promise(content.endswith(b"BBBB"), f"mount 2 locked, wrote and fsynced BBBB, but after the retry the file has {content!r}")


run_case(check_retry)
