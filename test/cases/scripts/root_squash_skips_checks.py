#!/usr/bin/env python3
"""A4: on a root-squash mount, two calls succeed for root that fail for uid 65534. With --control both runs use uid 65534."""
from limits_helpers import *

NOBODY_ID = 65534


def list_outcomes(cluster, squashed_mount, uid, name):
    directory, squashed = f"{cluster.get_mount('lon')}/{name}", f"{squashed_mount}/{name}"
    create_directory(directory, 0o1777, ALICE_UID)
    write_file(directory + "/frame", b"pixels")
    os.chown(directory + "/frame", NOBODY_ID, NOBODY_ID)
    os.chmod(directory + "/frame", 0o444)
    with UserProcess(uid) as user:
        return {
            "truncate a mode-0444 file": user.try_call(os.truncate, squashed + "/frame", 0) is None,
            "setxattr on another user's sticky directory": user.try_call(os.setxattr, squashed, "user.note", b"") is None,
        }


def check_root_squash():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster, mount_certificate(cluster, "farm", "lon", "--root-squash") as squashed_mount:
        expected = list_outcomes(cluster, squashed_mount, NOBODY_ID, "expected")
        actual = list_outcomes(cluster, squashed_mount, NOBODY_ID if IS_CONTROL else 0, "actual")
        check_promise(actual == expected, f"success for root is {actual}, and for uid {NOBODY_ID} {list(expected.values())}")


run_case(check_root_squash)
