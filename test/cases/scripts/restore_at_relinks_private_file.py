#!/usr/bin/env python3
# Expected to fail.
"""A6: restore --at lets any user link a file whose only name is in another user's mode-0700 directory, and so read and write it."""
import datetime, os, time
from cluster import *
from access_helpers import *


def check_removed_hard_link():
    with Cluster() as cluster, UserProcess(ALICE_UID) as alice, UserProcess(BOB_UID) as bob:
        mount = cluster.get_mount("lon")
        create_directory(mount + "/alice", 0o755, ALICE_UID)
        private_path, link_path = mount + "/alice/bids", mount + "/bob/bids"
        alice.run_call(write_file, private_path, b"template")
        alice.run_call(os.chmod, private_path, 0o664)
        bob.run_call(os.mkdir, mount + "/bob")
        bob.run_call(os.link, private_path, link_path)
        time.sleep(0.2)
        linked_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
        time.sleep(0.2)
        bob.run_call(os.unlink, link_path)
        alice.run_call(os.chmod, mount + "/alice", 0o700)
        assert os.stat(private_path).st_nlink == 1 and isinstance(bob.try_call(read_file, private_path), PermissionError)
        if not IS_CONTROL:
            run_cli_as_user(BOB_UID, "restore", mount + "/bob", "--at", linked_time)
        alice.run_call(write_file, private_path, b"secret bids")
        content = bob.try_call(read_file, link_path)
        bob.try_call(write_file, link_path, b"from bob")
        check_promise(content != b"secret bids" and read_file(private_path) == b"secret bids",
                      f"uid {BOB_UID} read {content!r}, which was written after chmod 0700 of the file's only directory, "
                      f"and left the content {read_file(private_path)!r}")


run_case(check_removed_hard_link)
