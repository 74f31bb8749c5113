#!/usr/bin/env python3
"""F18: two users append to a log on one mount while its owner rotates it to a mode-0600 file. The save has the permissions of whoever opened first.

So the other user's line is accepted, or the owner's is refused. With --control the first user closes before the second opens."""
import os
from cluster import *
from access_helpers import *


def check_permissions():
    with Cluster(meta_nodes=1, volume_nodes=2) as cluster, UserProcess(ALICE_UID, umask=0o077) as alice, UserProcess(BOB_UID) as bob:
        violations = []
        for name, first, second in (("bob", alice, bob), ("alice", bob, alice)):
            path, other_path = (f"{cluster.get_mount('lon', index)}/{name}.txt" for index in (1, 2))
            alice.run_call(write_file, path, b"old\n")
            alice.run_call(os.chmod, path, 0o666)
            first_descriptor = first.run_call(os.open, path, os.O_WRONLY | os.O_APPEND)
            first.run_call(os.write, first_descriptor, b"first\n")
            if IS_CONTROL:
                first.run_call(os.close, first_descriptor)
                time.sleep(1)
            descriptor = second.run_call(os.open, path, os.O_WRONLY | os.O_APPEND)
            first.try_call(os.close, first_descriptor)
            alice.run_call(write_file, other_path + ".new", b"private\n")
            alice.run_call(os.rename, other_path + ".new", other_path)
            second.run_call(os.write, descriptor, b"second\n")
            error = second.try_call(os.close, descriptor)
            content = read_file(other_path)
            if (b"second" in content) != (second is alice):
                violations.append(f"{name}'s close gave {error!r}, and alice's mode-0600 file has {content!r}")
        check_promise(not violations, "; ".join(violations))


run_case(check_permissions)
