#!/usr/bin/env python3
"""F18: after another mount's chown, the former owner can still change a file's mode through an open descriptor. With --control the chown is on the same mount."""
import os, stat
from cluster import *
from access_helpers import *


def check_permissions():
    with Cluster(meta_nodes=1, volume_nodes=2) as cluster, UserProcess(BOB_UID) as bob:
        violations = []
        for name, flags in dict(reader=os.O_RDONLY, writer=os.O_WRONLY, appender=os.O_WRONLY | os.O_APPEND).items():
            path, other_path = (f"{cluster.get_mount('lon', index)}/{name}" for index in (1, 1 if IS_CONTROL else 2))
            bob.run_call(write_file, path, b"frame")
            descriptor = bob.run_call(os.open, path, flags)
            os.chown(other_path, ALICE_UID, -1)
            os.chmod(other_path, 0o600)
            time.sleep(3)
            bob.try_call(os.fchmod, descriptor, 0o4777)
            bob.try_call(os.close, descriptor)
            time.sleep(1.5)
            status = os.stat(other_path)
            if stat.S_IMODE(status.st_mode) != 0o600:
                violations.append(f"{name}: uid {status.st_uid}, mode {stat.S_IMODE(status.st_mode):04o}")
        check_promise(not violations, f"3 s after the chown, fchmod by uid {BOB_UID} left " + "; ".join(violations))


run_case(check_permissions)
