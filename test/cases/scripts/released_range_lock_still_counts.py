#!/usr/bin/env python3
# Expected to fail.
"""E5, G16: a range lock that was released still counts as held while its descriptor is open.

No failed save of the mount is then retried automatically. --control releases the lock by an unlock of the whole file.
"""
import contextlib, fcntl, json, os
from cluster import *
from history_helpers import *


def check_automatic_retry():
    with Cluster() as cluster, Process() as holder:
        root = cluster.get_mount("van")
        os.mkdir(root + "/shot")
        write_file(root + "/shot/table", b"0" * 16)
        descriptor = holder.run_call(os.open, root + "/shot/table", os.O_RDWR)
        holder.run_call(set_range_lock, descriptor, fcntl.F_WRLCK, 0, 8)
        holder.run_call(set_range_lock, descriptor, fcntl.F_UNLCK, 0, 0 if IS_CONTROL else 8)
        cluster.run_dev("partition", "van")
        with contextlib.suppress(OSError):  # EIO after save_timeout.
            write_file(root + "/shot/frame.1001.exr", b"f" * 100_000)
        heal_and_sync(cluster, "van")
        is_saved = wait_until(lambda: os.path.exists(cluster.get_mount("van", 2) + "/shot/frame.1001.exr"), 20)
        saves = json.loads(cluster.run_cli("errors", root, "--json", check=False).stdout)["failed_saves"]
        check_promise(is_saved, f"no lock was held, but 20 s after the cut the frame is not retried: {[(save['path'], save['retry']) for save in saves]}")


run_case(check_automatic_retry)
