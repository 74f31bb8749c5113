#!/usr/bin/env python3
# Expected to fail.
"""F18, G5: while a file is open for writing on a mount, that mount admits new opens by the file's old permissions."""
import os, stat, time
from cluster import *
from access_helpers import *


def check_chmod_from_another_mount():
    with Cluster() as cluster, UserProcess(ALICE_UID) as alice, UserProcess(BOB_UID) as bob:
        path, other_path = cluster.get_mount("lon") + "/notes.db", cluster.get_mount("lon", 2) + "/notes.db"
        alice.run_call(write_file, path, b"private")
        alice.run_call(os.chmod, path, 0o666)
        if not IS_CONTROL:
            alice.run_call(os.open, other_path, os.O_RDWR)  # It stays open and writes nothing.
        alice.run_call(os.chmod, path, 0o600)
        time.sleep(7)
        cluster.run_cli("sync", cluster.get_mount("lon", 2))
        mode = stat.S_IMODE(os.stat(other_path).st_mode)
        read_result = bob.try_call(read_file, other_path)
        write_result = bob.try_call(write_file, other_path, b" from bob", os.O_APPEND, True)
        check_promise(isinstance(read_result, PermissionError) and isinstance(write_result, PermissionError),
                      f"7 s after chmod 0600 and after sync, another mount shows mode {mode:04o}; "
                      f"uid {BOB_UID} read {read_result!r} there and left the content {read_file(path)!r}")


run_case(check_chmod_from_another_mount)
