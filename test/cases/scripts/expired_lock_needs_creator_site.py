#!/usr/bin/env python3
# Expected to fail.
"""G16: locks of a removed lock file in lon's directory need van, whose client merely created it. --control creates it at lon."""
import fcntl
from cluster import *
from limits_helpers import NEAR_SITES


def unlock_removed_file():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster:
        cluster.apply_policy([dict(match="/**", keep_versions=0)])
        path = cluster.get_mount("lon") + "/job.lock"
        write_file(cluster.get_mount("lon" if IS_CONTROL else "van") + "/job.lock", b"")
        cluster.run_dev("kill", "van")
        holder, waiter = os.open(path, os.O_RDWR), os.open(path, os.O_RDWR)
        fcntl.flock(holder, fcntl.LOCK_EX)
        os.unlink(path)
        time.sleep(8)
        failures = []
        for label, descriptor, operation in (("unlock", holder, fcntl.LOCK_UN), ("next lock", waiter, fcntl.LOCK_EX | fcntl.LOCK_NB)):
            try:
                fcntl.flock(descriptor, operation)
            except OSError as error:
                failures.append(f"{label}: {error.strerror}")
        check_promise(not failures, f"in lon's own directory, with van down: {failures}")


run_case(unlock_removed_file)
