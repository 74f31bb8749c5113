#!/usr/bin/env python3
"""E2, E7, F2: a file whose close failed is published without those bytes, by rename after an append, or by link.

An unrelated lock on the mount makes the failed saves manual. --control only renames the files.
"""
import concurrent.futures, contextlib
from cluster import *
from history_helpers import *

FRAME = os.urandom(200_000)
NAMES = ["appended", "linked"]


def check_publish():
    with Cluster() as cluster, Process() as lock_holder:
        root, other_root = cluster.get_mount("lon"), cluster.get_mount("lon", 2)
        write_file(root + "/linked.tmp", b"")  # As mktemp does.
        lock_holder.run_call(fcntl.flock, lock_holder.run_call(os.open, root + "/unrelated.lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
        write_file(root + "/appended.exr", b"previous frame")
        cluster.run_dev("partition", "lon")
        with concurrent.futures.ThreadPoolExecutor() as pool:
            results = [pool.submit(write_file, f"{root}/{name}.tmp", FRAME) for name in NAMES]
        if not all(result.exception() for result in results):
            raise RuntimeError("close succeeded at a cut-off site")
        heal_and_sync(cluster, "lon")
        write_file(root + "/probe", FRAME)  # Saves succeed again.
        with contextlib.suppress(OSError):
            if not IS_CONTROL:
                write_file(root + "/appended.tmp", b"trailer", os.O_APPEND)
            os.rename(root + "/appended.tmp", root + "/appended.exr")
        with contextlib.suppress(OSError):
            (os.rename if IS_CONTROL else os.link)(root + "/linked.tmp", root + "/linked.exr")
        contents = {name: read_file(path) for name in NAMES if os.path.exists(path := f"{other_root}/{name}.exr")}
        incomplete = {name: content for name, content in contents.items() if content != b"previous frame" and not content.startswith(FRAME)}
        check_promise(not incomplete, f"published without the {len(FRAME)} bytes of the failed close: {incomplete}")


run_case(check_publish)
