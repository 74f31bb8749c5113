#!/usr/bin/env python3
# Expected to fail.
"""F18, E4, E5: in a sticky directory, another user's failing unlink ends all retries of a user's failed save."""
import json, os
from cluster import *
from access_helpers import *


def check_unlink_of_failed_save():
    with Cluster(mount_count=1) as cluster, UserProcess(ALICE_UID) as alice, UserProcess(BOB_UID) as bob:
        mount = cluster.get_mount("lon")  # The root has mode 1777.
        cluster.run_dev("partition", "lon")
        assert isinstance(alice.try_call(write_file, mount + "/frame.exr", os.urandom(1 << 20)), OSError)
        unlink_error = None if IS_CONTROL else bob.try_call(os.unlink, mount + "/frame.exr")
        cluster.run_dev("heal")
        if wait_until(lambda: os.path.exists(mount + "/frame.exr"), 30, interval=0.5):
            return
        report = json.loads(run_cli_as_user(ALICE_UID, "errors", mount, "--retry", "--json").stdout)
        failures = [(save["retry"], save["error"]) for save in report["failed_saves"]]
        raise Violation(f"after the unlink of uid {BOB_UID} failed with {unlink_error!r}, the save of uid {ALICE_UID} is never retried: {failures}")


run_case(check_unlink_of_failed_save)
