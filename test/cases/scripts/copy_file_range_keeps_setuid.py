#!/usr/bin/env python3
# Expected to fail.
"""F18: copy_file_range and fallocate by another user change a setuid file without clearing its setuid and setgid bits."""
import os, stat
from cluster import *
from access_helpers import *


def list_modes_after_changes(bob, directory):
    """Returns the mode of a root-owned 06775 file after each kind of change by a member of its group."""
    write_file(directory + "/source", b"replaced")
    source = bob.run_call(os.open, directory + "/source", os.O_RDONLY)
    changes = dict(copy_file_range=lambda descriptor: bob.run_call(os.copy_file_range, source, descriptor, 8, 0, 0),
                   fallocate=lambda descriptor: bob.run_call(os.posix_fallocate, descriptor, 0, 100))
    if IS_CONTROL:
        changes = dict(write=lambda descriptor: bob.run_call(os.write, descriptor, b"replaced"))
    modes = {}
    for name, change_file in changes.items():
        path = f"{directory}/{name}"
        write_file(path, b"original")
        os.chown(path, 0, SHARED_GID)
        os.chmod(path, 0o6775)
        descriptor = bob.run_call(os.open, path, os.O_WRONLY)
        change_file(descriptor)
        bob.run_call(os.close, descriptor)
        modes[name] = f"{stat.S_IMODE(os.stat(path).st_mode):04o} {read_file(path)[:8].decode()}"
    return modes


def check_setuid_removal():
    with Cluster() as cluster, UserProcess(BOB_UID) as bob:
        expected, actual = list_modes_after_changes(bob, cluster.work_directory), list_modes_after_changes(bob, cluster.get_mount("lon"))
        check_promise(actual == expected, f"mode and content after a change by uid {BOB_UID} are {actual}; on the local disk {expected}")


run_case(check_setuid_removal)
