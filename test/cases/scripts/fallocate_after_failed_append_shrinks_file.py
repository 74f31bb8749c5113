#!/usr/bin/env python3
"""G14, B10: after an append's fsync failed and was retried, fallocate of a range inside the file cuts off saved bytes.

--control omits the outage.
"""
import contextlib
from cluster import *
from history_helpers import *
from saves_helpers import get_paths

HEADER, RECORD = b"h" * 100, b"r" * 1000


def check_fallocate():
    with Cluster() as cluster, Process() as writer:
        path, other_path = get_paths(cluster, "journal")
        write_file(path, HEADER)
        descriptor = writer.run_call(os.open, path, os.O_WRONLY | os.O_APPEND)
        writer.run_call(os.write, descriptor, RECORD)
        if not IS_CONTROL:
            cluster.run_dev("partition", "lon")
            with contextlib.suppress(OSError):  # EIO after save_timeout.
                writer.run_call(os.fsync, descriptor)
            heal_and_sync(cluster, "lon")
        if IS_CONTROL:
            writer.run_call(os.fsync, descriptor)
        if not poll_until(lambda: read_file(other_path) == HEADER + RECORD, 30):
            raise RuntimeError("the append was not saved within 30 s")
        writer.run_call(os.posix_fallocate, descriptor, 0, 500)
        writer.run_call(os.close, descriptor)
        content = read_file(other_path)
        check_promise(content == HEADER + RECORD, f"after posix_fallocate(0, 500), a saved file of 1100 bytes has {len(content)}")


run_case(check_fallocate)
