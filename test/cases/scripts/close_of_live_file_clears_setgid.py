#!/usr/bin/env python3
"""F18: the close of a live file undoes a chmod that set setgid after the last write."""
from cluster import *
from access_helpers import *


def write_and_set_mode(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644)
    os.write(descriptor, b"content")
    os.fchmod(descriptor, 0o2755)
    time.sleep(5)  # Longer than the interval of intermediate saves.
    os.close(descriptor)


def check_mode():
    with Cluster() as cluster, UserProcess(BOB_UID) as bob:
        name = "/shot/output" + ("" if IS_CONTROL else ".log")
        create_directory(cluster.get_mount("lon") + "/shot", 0o755, BOB_UID)
        bob.run_call(write_and_set_mode, cluster.get_mount("lon") + name)
        mode = os.stat(cluster.get_mount("lon", 2) + name).st_mode & 0o7777
        check_promise(mode == 0o2755, f"the mode is {mode:o} after write, fchmod 2755 and close")


run_case(check_mode)
