#!/usr/bin/env python3
"""R18, R19: `restore --at` fails on a removed hard link that a later residency rule separates from its file, although --dry-run passes.

With --control there is no rule."""
from clients_helpers import take_timestamp
from limits_helpers import *


def check_restore():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster:
        shot = cluster.get_mount("lon") + "/shot"
        for name in ("open", "confined"):
            os.makedirs(f"{shot}/{name}")
        for name in ("first", "second"):
            write_file(f"{shot}/confined/{name}", b"frame")
            os.link(f"{shot}/confined/{name}", f"{shot}/open/{name}")
        timestamp = take_timestamp()
        for name in ("open/first", "open/second", "confined/second"):
            os.unlink(f"{shot}/{name}")
        if not IS_CONTROL:
            cluster.apply_policy([dict(match="/shot/confined/**", confine_to=["lon", "van"])])
        cluster.run_cli("restore", shot, "--at", timestamp, "--dry-run")
        result = cluster.run_cli("restore", shot, "--at", timestamp, check=False)
        check_promise(result.returncode == 0 and len(glob.glob(shot + "/*/*")) == 4, f"--dry-run passed, and the restore printed {result.stderr!r}")


run_case(check_restore)
