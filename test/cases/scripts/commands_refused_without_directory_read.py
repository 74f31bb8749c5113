#!/usr/bin/env python3
# Expected to fail.
"""A5: cp, sync, verify, where and export refuse a file whose directory the caller may search or write but not list."""
import os, shutil
from cluster import *
from access_helpers import *


def check_unlistable_directories():
    with Cluster() as cluster, UserProcess(BOB_UID) as bob:
        mount, local = cluster.get_mount("lon"), cluster.work_directory + "/local"
        read_bits = 0o044 if IS_CONTROL else 0
        create_directory(mount + "/home", 0o711 | read_bits, ALICE_UID)
        create_directory(mount + "/dropbox", 0o733 | read_bits, ALICE_UID)
        create_directory(local, 0o755, BOB_UID)
        frame = mount + "/home/frame.exr"
        write_file(frame, b"pixels")
        write_file(mount + "/public.exr", b"pixels")
        bob.run_call(shutil.copyfile, frame, mount + "/dropbox/by_system_calls.exr")
        commands = [("cp", frame, mount + "/copy.exr"), ("cp", mount + "/public.exr", mount + "/dropbox/"),
                    ("sync", frame), ("verify", frame), ("where", frame), ("export", frame, local + "/frame.exr")]
        refused = [command[0] for command in commands if run_cli_as_user(BOB_UID, *command).returncode != 0]
        check_promise(not refused, f"{refused} failed for uid {BOB_UID}, whose system calls can read the source and create the destination")


run_case(check_unlistable_directories)
