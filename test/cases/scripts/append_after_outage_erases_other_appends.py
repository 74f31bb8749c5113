#!/usr/bin/env python3
# Variant: --fsync
"""G14, B10: after one save of an O_APPEND descriptor fails in an outage, its next save replaces the whole file and erases other mounts' lines.

By default the file is a log and the failed save a periodic one, so no call returns an error. With --fsync it is a plain
file whose fsync fails. --control leaves out the outage.
"""
import contextlib, os, sys
from cluster import *
from history_helpers import *

USES_FSYNC = "--fsync" in sys.argv


def check_appended_lines():
    with Cluster() as cluster, Process() as logger:
        name = "/shot/journal.txt" if USES_FSYNC else "/shot/farm.log"
        os.mkdir(cluster.get_mount("lon") + "/shot")
        write_file(cluster.get_mount("lon") + name, b"start\n")
        cluster.run_cli("sync", cluster.get_mount("van"))
        descriptor = logger.run_call(os.open, cluster.get_mount("van") + name, os.O_WRONLY | os.O_APPEND)
        if not IS_CONTROL:
            cluster.run_dev("partition", "lon")
        logger.run_call(os.write, descriptor, b"van 1\n")
        if USES_FSYNC:
            with contextlib.suppress(OSError):  # EIO after save_timeout.
                logger.run_call(os.fsync, descriptor)
        else:
            time.sleep(12)
        logger.run_call(os.write, descriptor, b"van 2\n")
        heal_and_sync(cluster, "lon")
        for number in range(1, 4):
            write_file(cluster.get_mount("lon") + name, b"lon %d\n" % number, os.O_APPEND)
        logger.run_call(os.write, descriptor, b"van 3\n")
        logger.run_call(os.close, descriptor)
        cluster.run_cli("sync", cluster.get_mount("mum"))
        lines = read_file(cluster.get_mount("mum") + name).decode().splitlines()
        expected = ["start"] + [f"{site} {number}" for site in ("lon", "van") for number in range(1, 4)]
        check_promise(sorted(lines) == sorted(expected), f"every close succeeded, but the file has {lines}; missing: {sorted(set(expected) - set(lines))}")


run_case(check_appended_lines)
