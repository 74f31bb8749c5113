#!/usr/bin/env python3
# Expected to fail.
"""F18, G5: a successful chmod of a file that another process is writing stays local, and is undone if that writer is killed."""
import os, stat, time
from cluster import *
from access_helpers import *


def get_mode(path):
    return stat.S_IMODE(os.stat(path).st_mode)


def check_chmod_during_write():
    with Cluster() as cluster, UserProcess(ALICE_UID) as alice, UserProcess(BOB_UID) as bob:
        directory = cluster.get_mount("lon")
        path, other_path = directory + "/scene", cluster.get_mount("lon", 2) + "/scene"
        alice.run_call(write_file, path, b"version 1")
        alice.run_call(os.chmod, path, 0o666)
        if not IS_CONTROL:
            bob.run_call(os.write, bob.run_call(os.open, path, os.O_WRONLY | os.O_TRUNC), b"unfinished")
        alice.run_call(os.chmod, path, 0o600)
        alice.run_call(os.setxattr, path, "user.status", b"approved")
        alice.run_call(os.fsync, alice.run_call(os.open, directory, os.O_RDONLY))
        is_visible = wait_until(lambda: get_mode(other_path) == 0o600, 6)
        bob.kill_process()
        time.sleep(3)
        modes, xattr_names = (get_mode(path), get_mode(other_path)), os.listxattr(other_path)
        check_promise(is_visible and modes == (0o600, 0o600) and xattr_names,
                      f"chmod 0600, setxattr and the directory's fsync succeeded; visible on another mount within 6 s: {is_visible}; "
                      f"after another user's writer was killed the modes are {modes[0]:04o} and {modes[1]:04o}, and the xattrs {xattr_names}")


run_case(check_chmod_during_write)
