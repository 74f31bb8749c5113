#!/usr/bin/env python3
# Expected to fail.
"""G16, F21: a lost site's lock on another site's file is never revoked if the holder's site owned the file when the lock was taken.

van locks a file and renames it into lon's directory, or with --owner hands its directory to lon. --control locks after the move.
"""
import fcntl
from cluster import *
from limits_helpers import NEAR_SITES


def lock_after_site_loss():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster:
        lon, van = cluster.get_mount("lon"), cluster.get_mount("van")
        os.mkdir(van + "/work")
        write_file(van + "/work/scene", b"scene")
        name = "/work/scene" if "--owner" in sys.argv else "/scene"
        descriptor = os.open(van + "/work/scene", os.O_RDWR)
        if not IS_CONTROL:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        if "--owner" in sys.argv:
            cluster.run_cli("owner", van + "/work", "lon")
        else:
            os.rename(van + "/work/scene", van + name)
        if IS_CONTROL:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        cluster.run_cli("sync", lon)
        cluster.run_dev("kill", "van")
        start, results = time.monotonic(), []

        def take_lock():
            results.append(subprocess.run(["flock", "-w", "2", lon + name, "true"], capture_output=True, text=True))
            return results[-1].returncode == 0

        check_promise(poll_until(take_lock, 60, 1), f"60 s after van was lost, lon cannot lock its own file: {results[-1].stderr.strip()}")
        return f"locked after {time.monotonic() - start:.0f} s"


run_case(lock_after_site_loss)
