#!/usr/bin/env python3
"""G2, G13: at a cut-off site a file gets fallocate, an append and a failed fsync. After the cut its fsync and close succeed, but the extension is gone.

--control omits the fsync in the outage."""
import contextlib
from cluster import *


def check_extension():
    with Cluster(mount_count=1) as cluster:
        path, other_path = cluster.get_mount("van") + "/records", cluster.get_mount("lon") + "/records"
        write_file(other_path, b"start\n")
        cluster.run_cli("sync", cluster.get_mount("van"))
        descriptor = os.open(path, os.O_RDWR | os.O_APPEND)
        os.pread(descriptor, 6, 0)
        cluster.run_dev("partition", "van")
        os.posix_fallocate(descriptor, 0, 10)
        os.write(descriptor, b"during\n")
        if not IS_CONTROL:
            with contextlib.suppress(OSError):
                os.fsync(descriptor)
        cluster.run_dev("heal")
        wait_until(lambda: cluster.run_cli("errors", cluster.get_mount("van"), check=False).returncode == 0, 60, 0.5)
        expected = os.pread(descriptor, 100, 0)
        os.fsync(descriptor)
        os.close(descriptor)
        cluster.run_cli("sync", cluster.get_mount("lon"))
        check_promise(read_file(other_path) == expected, f"the saved file is {read_file(other_path)}, but its writer read {expected}")


run_case(check_extension)
