#!/usr/bin/env python3
# Expected to fail.
"""A5, C11: export and import by an ordinary user turn another user's setuid program into one that runs as the caller."""
import os, shutil, stat, subprocess
from cluster import *
from access_helpers import *


def check_setuid_copies():
    with Cluster() as cluster, UserProcess(BOB_UID) as bob:
        mount, local = cluster.get_mount("lon"), cluster.work_directory + "/local"
        create_directory(local, 0o755, ALICE_UID)
        bob.run_call(os.mkdir, mount + "/shot")
        bob.run_call(shutil.copyfile, shutil.which("id"), mount + "/shot/id")
        bob.run_call(os.chmod, mount + "/shot/id", 0o4755)
        if IS_CONTROL:
            for destination in (local + "/shot", mount + "/imported"):
                subprocess.run(["cp", "-a", mount + "/shot", destination], user=ALICE_UID, group=SHARED_GID, extra_groups=[], check=True, timeout=60)
        else:
            run_cli_as_user(ALICE_UID, "export", mount + "/shot", local + "/shot")
            run_cli_as_user(ALICE_UID, "import", mount + "/shot", mount + "/imported")
        unsafe_commands = [command for command, path in dict(export=local + "/shot/id", **{"import": mount + "/imported/id"}).items()
                           if os.path.exists(path) and os.stat(path).st_uid == ALICE_UID and os.stat(path).st_mode & stat.S_ISUID]
        effective_uid = bob.try_call(subprocess.check_output, [local + "/shot/id", "-u"])
        check_promise(not unsafe_commands, f"{unsafe_commands} by uid {ALICE_UID} made a setuid file of that user from a program of uid {BOB_UID}; "
                                           f"run by uid {BOB_UID}, the exported `id -u` prints {effective_uid!r}")


run_case(check_setuid_copies)
