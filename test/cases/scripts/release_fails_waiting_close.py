#!/usr/bin/env python3
"""G12, G16: in a healthy cluster, and with no kill, a close gives EIO because "its writer no longer waits for this save".

Processes of one mount overwrite a file in place, and so share a draft, while a process at the owner's site does the same.
--control runs no process at the owner's site."""
import multiprocessing, random
from cluster import *

DURATION, PROCESS_COUNT = 25, 6


def count_failed_closes(path):
    deadline, failure_count = time.monotonic() + DURATION, 0
    while time.monotonic() < deadline:
        try:
            write_file(path, os.urandom(32), flags=0)
        except OSError:
            failure_count += 1
        time.sleep(random.random())
    return failure_count


def check_closes():
    with Cluster(mount_count=1) as cluster:
        path, other_path = cluster.get_mount("van") + "/status", cluster.get_mount("mum") + "/status"
        write_file(other_path, bytes(100_000))
        cluster.run_cli("sync", cluster.get_mount("van"))
        with multiprocessing.get_context("fork").Pool(PROCESS_COUNT + 1) as pool:
            failure_count = sum(pool.map(count_failed_closes, [path] * PROCESS_COUNT + [other_path] * (not IS_CONTROL), 1))
        has_cause = b"no longer waits" in read_file(cluster.directory + "/logs/van-mount-1.log")
        check_promise(failure_count == 0, f"{failure_count} closes failed; the log names a writer that no longer waits: {has_cause}")


run_case(check_closes)
