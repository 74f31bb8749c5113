#!/usr/bin/env python3
"""C2: `exec` exits with 0 after a denied `ln work/NAME frames/NAME`, and after a denied creation whose path has its last name twice.

With --control the new names differ from every other element of the call's paths."""
from limits_helpers import *


def check_refusals():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster:
        root, suffix = cluster.get_mount("lon"), "_other" if IS_CONTROL else ""
        create_directory(root + "/work", 0o777)
        create_directory(root + "/comp", 0o755)
        write_file(root + "/work/beauty.1001.exr", b"frame")
        os.chown(root + "/work/beauty.1001.exr", ALICE_UID, SHARED_GID)
        commands = [f"ln {root}/work/beauty.1001.exr {root}/comp/beauty.1001.exr{suffix}", f"touch {root}/comp/comp{suffix}", f"mkdir {root}/comp/comp{suffix}"]
        missed = [command.replace(root, "") for command in commands
                  if run_cli_as_user(ALICE_UID, "exec", "--mount", root, "--", "/bin/sh", "-c", "! " + command).returncode == 0]
        assert not os.listdir(root + "/comp")
        check_promise(not missed, f"exec exited with 0 after the denial of {missed}")


run_case(check_refusals)
