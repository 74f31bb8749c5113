#!/usr/bin/env python3
# Expected to fail.
"""B10, F20: after one process's unlock fails in an outage, its next lock drops another process's writes, whose fsync then succeeds."""
import contextlib, fcntl, os
from cluster import *
from saves_helpers import *


def write_first_range(descriptor, before_unlock=lambda: None):
    """Returns whether the lock, the write and the unlock succeeded."""
    with contextlib.suppress(OSError):
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 4, 0)
        os.pwrite(descriptor, b"AAAA", 0)
        before_unlock()
        fcntl.lockf(descriptor, fcntl.LOCK_UN, 4, 0)
        return True
    return False


def check_second_range():
    with Cluster() as cluster:
        path, other_path = get_paths(cluster, "records")
        write_file(path, b"." * 100_000)  # Too large to be inline, so the save fails before its commit.
        second_writer = start_child("""
            descriptor = os.open(path, os.O_RDWR)
            fcntl.lockf(descriptor, fcntl.LOCK_EX, 4, 4)
            os.pwrite(descriptor, b"BBBB", 4)
            wait_for_parent()
            os.fsync(descriptor)
            fcntl.lockf(descriptor, fcntl.LOCK_UN, 4, 4)
            os.close(descriptor)
        """, path)
        with open_descriptor(path, os.O_RDWR) as descriptor:
            write_first_range(descriptor, lambda: IS_CONTROL or cluster.run_dev("partition", "lon"))
            cluster.run_dev("heal")
            wait_until(lambda: cluster.run_cli("sync", cluster.get_mount("lon"), check=False).returncode == 0, 30, 0.5)
            wait_until(lambda: write_first_range(descriptor), 20, 0.5)
            finish_child(second_writer)
        content = read_file(other_path)[:8]
        check_promise(second_writer.returncode != 0 or content.endswith(b"BBBB"),
                      f"write, fsync, unlock and close of BBBB succeeded, but the file starts with {content!r}")


run_case(check_second_range)
