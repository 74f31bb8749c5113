#!/usr/bin/env python3
# Expected to fail.
"""F19: under `keep_versions: 0`, a lock on an open file that was replaced or unlinked fails with ENOENT. --control keeps the default retention."""
import fcntl, os, threading, time
from cluster import *


def wait_for_lock(descriptor, errors, name):
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    except OSError as error:
        errors.append(f"{name}: {error}")
    os.close(descriptor)


def check_locks():
    with Cluster() as cluster:
        if not IS_CONTROL:
            cluster.apply_policy([dict(match="/**", keep_versions=0)])
        errors, path = [], cluster.get_mount("lon") + "/state.json"
        for name, index in (("waiter on another mount", 2), ("waiter on the same mount", 1)):
            write_file(path, b"old")
            holder = os.open(path, os.O_RDWR)
            fcntl.flock(holder, fcntl.LOCK_EX)
            waiter = threading.Thread(target=wait_for_lock, args=(os.open(cluster.get_mount("lon", index) + "/state.json", os.O_RDWR), errors, name))
            waiter.start()
            write_file(path + ".new", b"new")
            os.rename(path + ".new", path)
            time.sleep(5)
            os.close(holder)
            waiter.join()
        check_promise(not errors, "; ".join(errors))


run_case(check_locks)
