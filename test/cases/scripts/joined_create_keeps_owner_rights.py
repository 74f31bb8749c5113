#!/usr/bin/env python3
"""F18: after fsync has joined a new file to another user's mode-0622 file of that name, its creator can read and chmod that file.

With --control the other user's file exists before the open."""
import fcntl, os, stat
from cluster import *
from access_helpers import *


def check_permissions():
    with Cluster(meta_nodes=1, volume_nodes=2) as cluster, UserProcess(ALICE_UID, umask=0o077) as alice, UserProcess(BOB_UID) as bob:
        alice_path, bob_path = (cluster.get_mount("lon", index) + "/inbox" for index in (1, 2))
        open_as_bob = lambda: (bob.run_call(os.open, bob_path, os.O_WRONLY | os.O_CREAT, 0o644), bob.try_call(os.open, bob_path, os.O_RDONLY))
        descriptors = None if IS_CONTROL else open_as_bob()
        alice.run_call(write_file, alice_path, b"private", os.O_EXCL)
        alice.run_call(os.chmod, alice_path, 0o622)
        writer, reader = descriptors or open_as_bob()
        bob.try_call(os.fsync, writer)
        time.sleep(float(os.environ.get("DELAY", 0)))
        bob.try_call(os.fchmod, writer, 0o4733)
        bob.try_call(fcntl.flock, reader, fcntl.LOCK_SH)
        content = bob.try_call(os.pread, reader, 100, 0)
        bob.try_call(os.close, writer)
        status = os.stat(alice_path)
        check_promise(content != b"private" and stat.S_IMODE(status.st_mode) == 0o622,
                      f"uid {BOB_UID} read {content!r} from a mode-0622 file of uid {status.st_uid}, and left it with mode {stat.S_IMODE(status.st_mode):04o}")


run_case(check_permissions)
