#!/usr/bin/env python3
# Expected to fail.
"""F18: the close of a new file overwrites or chmods another user's mode-0600 file that has taken its name."""
import os, stat
from cluster import *
from access_helpers import *


def create_private_file(user, path):
    descriptor = user.run_call(os.open, path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    user.run_call(os.write, descriptor, b"private")
    user.run_call(os.close, descriptor)


def check_saves_by_name():
    with Cluster() as cluster, UserProcess(ALICE_UID) as alice, UserProcess(BOB_UID) as bob:
        alice_mount, bob_mount = cluster.get_mount("lon"), cluster.get_mount("lon", 2)  # The root has mode 1777.
        violations = []

        def run_variant(name, flags, take_name, change_file):
            open_as_bob = lambda: bob.try_call(os.open, bob_mount + name, flags, 0o644)
            if IS_CONTROL:
                take_name(alice_mount + name)
                descriptor = open_as_bob()
            else:
                descriptor = open_as_bob()
                take_name(alice_mount + name)
            if not isinstance(descriptor, OSError):
                change_file(descriptor)
                bob.try_call(os.close, descriptor)
            status, content = os.stat(alice_mount + name), read_file(alice_mount + name)
            mode = stat.S_IMODE(status.st_mode)
            if (status.st_uid, mode, content) != (ALICE_UID, 0o600, b"private"):
                violations.append(f"{name}: uid {status.st_uid}, mode {mode:04o}, content {content!r}")

        def replace_by_rename(path):
            create_private_file(alice, path + ".tmp")
            alice.run_call(os.rename, path + ".tmp", path)

        create_as_alice = lambda path: create_private_file(alice, path)
        write_as_bob = lambda descriptor: bob.try_call(os.write, descriptor, b"from bob")
        run_variant("/overwritten", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, create_as_alice, write_as_bob)
        run_variant("/chmodded", os.O_WRONLY | os.O_CREAT, create_as_alice, lambda descriptor: bob.try_call(os.fchmod, descriptor, 0o4777))
        create_directory(alice_mount + "/alice", 0o755, ALICE_UID)
        alice.run_call(write_file, alice_mount + "/alice/replaced", b"old")
        alice.run_call(os.chmod, alice_mount + "/alice/replaced", 0o666)
        run_variant("/alice/replaced", os.O_WRONLY | os.O_TRUNC, replace_by_rename, write_as_bob)
        check_promise(not violations, f"uid {BOB_UID} changed files that uid {ALICE_UID} saved with mode 0600: " + "; ".join(violations))


run_case(check_saves_by_name)
