#!/usr/bin/env python3
# Expected to fail.
"""C12: for an ordinary user, one unreadable file with a user xattr makes export skip the rest of its directory."""
import os
from cluster import *
from access_helpers import *

FRAME_COUNT = 10


def check_unreadable_entry():
    with Cluster() as cluster:
        shot, local = cluster.get_mount("lon") + "/shot", cluster.work_directory + "/local"
        create_directory(shot, 0o755, ALICE_UID)
        create_directory(local, 0o755, BOB_UID)
        write_file(shot + "/bid", b"private")
        os.chmod(shot + "/bid", 0o600)
        if not IS_CONTROL:
            os.setxattr(shot + "/bid", "user.DOSATTRIB", b"0x20")
        for index in range(FRAME_COUNT):
            write_file(f"{shot}/frame.{1001 + index}.exr", b"pixels")
        result = run_cli_as_user(BOB_UID, "export", shot, local + "/shot")
        copied_count = sum(name.startswith("frame") for name in os.listdir(local + "/shot"))
        check_promise(copied_count == FRAME_COUNT, f"export copied {copied_count} of {FRAME_COUNT} readable frames, and named none of the others: "
                                                   f"{result.stderr.replace(cluster.directory, '').strip()}")


run_case(check_unreadable_entry)
