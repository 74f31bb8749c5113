#!/usr/bin/env python3
"""F18: an open with O_RDONLY|O_CREAT, as flock(1) makes, lets its user read, chmod and overwrite another user's mode-0600 file that takes the name.

With --control the open has O_RDWR|O_CREAT."""
import fcntl, os, stat
from cluster import *
from access_helpers import *


def check_permissions():
    with Cluster(meta_nodes=1, volume_nodes=2) as cluster, UserProcess(ALICE_UID, umask=0o077) as alice, UserProcess(BOB_UID) as bob:
        violations = []
        for action in ("read", "chmod", "write"):
            alice_path, bob_path = (f"{cluster.get_mount('lon', index)}/{action}" for index in (1, 2))  # The root has mode 1777.
            descriptor = bob.run_call(os.open, bob_path, (os.O_RDWR if IS_CONTROL else os.O_RDONLY) | os.O_CREAT, 0o644)
            writer = bob.run_call(os.open, bob_path, os.O_WRONLY) if action == "write" else None
            alice.run_call(write_file, alice_path, b"private", os.O_EXCL)
            if action == "read":
                bob.try_call(fcntl.flock, descriptor, fcntl.LOCK_SH)
                if bob.try_call(os.pread, descriptor, 100, 0) == b"private":
                    violations.append("read its content")
            elif action == "chmod":
                bob.try_call(os.fchmod, descriptor, 0o4777)
            else:
                bob.try_call(os.write, writer, b"from bob")
                bob.try_call(os.close, writer)
            bob.try_call(os.close, descriptor)
            status, content = os.stat(alice_path), read_file(alice_path)
            if (status.st_uid, stat.S_IMODE(status.st_mode), content) != (ALICE_UID, 0o600, b"private"):
                violations.append(f"{action} left uid {status.st_uid}, mode {stat.S_IMODE(status.st_mode):04o} and content {content!r}")
        check_promise(not violations, f"uid {BOB_UID}, on a mode-0600 file of uid {ALICE_UID}: " + "; ".join(violations))


run_case(check_permissions)
