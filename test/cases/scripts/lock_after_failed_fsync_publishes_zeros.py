#!/usr/bin/env python3
# Expected to fail.
"""B10, G11, E1: a reader's lock after a failed fsync discards the writer's bytes; its later fsync and close succeed and publish zeros.

The owner of the file is cut off during the first fsync. --control leaves out the reader's `flock -s FILE true`.
"""
import contextlib, os, subprocess
from cluster import *
from history_helpers import *

FIRST_PART, SECOND_PART = b"1" * 102_400, b"2" * 8192


def check_written_bytes():
    with Cluster() as cluster, Process() as writer:
        root = cluster.get_mount("van")
        os.mkdir(root + "/shot")
        write_file(root + "/shot/cache.h5", b"")
        descriptor = writer.run_call(os.open, root + "/shot/cache.h5", os.O_WRONLY)
        writer.run_call(os.write, descriptor, FIRST_PART)
        cluster.run_dev("partition", "van")
        with contextlib.suppress(OSError):  # EIO after save_timeout. The mount keeps the bytes and retries the save.
            writer.run_call(os.fsync, descriptor)
        if not IS_CONTROL:
            subprocess.run(["flock", "-s", root + "/shot/cache.h5", "true"], timeout=60)
        try:
            writer.run_call(os.write, descriptor, SECOND_PART)
            heal_and_sync(cluster, "van")
            wait_until(lambda: cluster.run_cli("errors", root, check=False).returncode == 0, 15)
            writer.run_call(os.fsync, descriptor)
            writer.run_call(os.close, descriptor)
        except OSError as error:
            return f"the writer got an error: {error}"
        content = read_file(cluster.get_mount("van", 2) + "/shot/cache.h5")
        failed_saves = cluster.run_cli("errors", root, check=False).stdout.strip()
        check_promise(content == FIRST_PART + SECOND_PART, f"the last fsync and close succeeded, but {content.count(0)} of the file's {len(content)} bytes are zero; shotfs errors: {failed_saves}")


run_case(check_written_bytes)
