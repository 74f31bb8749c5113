#!/usr/bin/env python3
"""B4: `verify` exits with 0 for an old frame whose re-render is a failed save on the same mount.

With --control the re-render is unsaved because its file is still open."""
import fcntl
from cluster import *
from event_helpers import wait_for_partition


def check_frame():
    with Cluster(mount_count=1) as cluster:
        root = cluster.get_mount("van")
        shot = root + "/shot"
        os.mkdir(shot)
        for number in (1001, 1002):
            write_file(f"{shot}/beauty.{number}.exr", b"old")
        with open(root + "/unrelated.lock", "w") as lock, open(shot + "/beauty.1002.exr", "wb", buffering=0) as frame:
            fcntl.flock(lock, fcntl.LOCK_EX)  # It makes the retry manual.
            frame.write(b"new")
            if not IS_CONTROL:
                cluster.run_dev("partition", "van")
                wait_for_partition(cluster, "van")
                try:
                    frame.close()
                except OSError:
                    pass
                cluster.run_dev("heal")
                wait_until(lambda: cluster.run_cli("sync", root, check=False).returncode == 0, 30)
                assert "beauty.1002.exr" in cluster.run_cli("errors", shot, check=False).stdout
                assert read_file(shot + "/beauty.1002.exr") == b"old"
            result = cluster.run_cli("verify", shot, "--frames", "1001-1002", check=False)
        check_promise(result.returncode == 1, f"errors lists beauty.1002.exr, which has its old content, but verify printed {result.stdout!r}")


run_case(check_frame)
