#!/usr/bin/env python3
# Expected to fail.
"""A6: after a move out of a mode-0700 directory, another user can restore and read what was deleted or overwritten inside it."""
import os
from cluster import *
from access_helpers import *


def check_history_after_move():
    with Cluster() as cluster, UserProcess(ALICE_UID, umask=0o002) as alice, UserProcess(BOB_UID) as bob:
        mount = cluster.get_mount("lon")
        create_directory(mount + "/private", 0o700, ALICE_UID)
        create_directory(mount + "/shared", 0o775, ALICE_UID)
        shot = mount + "/private/shot"
        alice.run_call(os.mkdir, shot)
        alice.run_call(write_file, shot + "/budget", b"secret budget")
        alice.run_call(os.unlink, shot + "/budget")
        alice.run_call(write_file, shot + "/notes", b"secret notes")
        alice.run_call(os.chmod, shot + "/notes", 0o664)
        alice.run_call(write_file, shot + "/notes", b"public notes")
        if IS_CONTROL:  # Opening the directory in place correctly keeps its earlier content hidden.
            alice.run_call(os.chmod, mount + "/private", 0o775)
        else:
            alice.run_call(os.rename, shot, mount + "/shared/shot")
            shot = mount + "/shared/shot"
        listing = run_cli_as_user(BOB_UID, "versions", shot).stdout
        run_cli_as_user(BOB_UID, "restore", shot)
        run_cli_as_user(BOB_UID, "restore", shot + "/notes")
        contents = [bob.try_call(read_file, shot + name) for name in ("/budget", "/notes")]
        secrets = [content for content in contents if isinstance(content, bytes) and content.startswith(b"secret")]
        check_promise(not secrets and "budget" not in listing,
                      f"uid {BOB_UID} read {secrets}, which existed only below a mode-0700 directory of uid {ALICE_UID}; versions printed {listing!r}")


run_case(check_history_after_move)
