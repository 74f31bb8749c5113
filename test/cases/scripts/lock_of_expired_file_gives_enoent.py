#!/usr/bin/env python3
"""F19: under `keep_versions: 0`, a lock on an open file that was replaced or unlinked fails with ENOENT. --control keeps the default retention."""
import concurrent.futures, fcntl, itertools
from cluster import *


def use_replaced_file(descriptor):
    """Returns the link count, mode and content that descriptor shows under its lock."""
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    link_count = os.fstat(descriptor).st_nlink
    os.fchmod(descriptor, 0o640)
    os.fchmod(descriptor, 0o600)
    result = link_count, os.fstat(descriptor).st_mode & 0o777, os.read(descriptor, 10)
    os.close(descriptor)
    return result


def check_locks():
    with Cluster() as cluster:
        if not IS_CONTROL:
            cluster.apply_policy([dict(match="/**", keep_versions=0)])
        pool, holders, waiters = concurrent.futures.ThreadPoolExecutor(4), [], {}
        for index, flags in itertools.product((1, 2), (os.O_RDWR, os.O_RDONLY)):
            name = f"/mount{index}-flags{flags}"
            path = cluster.get_mount("lon") + name
            write_file(path, b"old")
            holders.append(os.open(path, flags))
            fcntl.flock(holders[-1], fcntl.LOCK_EX)
            waiters[path] = pool.submit(use_replaced_file, os.open(cluster.get_mount("lon", index) + name, flags))
            write_file(path + ".new", b"new")
            os.rename(path + ".new", path)
        time.sleep(5)
        early = [os.path.basename(path) for path, waiter in waiters.items() if waiter.done()]
        for holder in holders:
            os.close(holder)
        check_promise(not early, f"the waits for {early} ended while the lock was held")
        for path, waiter in waiters.items():
            result = waiter.exception(60) or waiter.result()
            check_promise(result == (0, 0o600, b"old"), f"the waiter for {os.path.basename(path)} got {result!r}")
            check_promise(read_file(path) == b"new" and os.stat(path).st_mode & 0o777 == 0o644, f"the waiter changed the successor of {os.path.basename(path)}")


run_case(check_locks)
