#!/usr/bin/env python3
# Expected to fail.
"""F18: a container's mount below a directory is detached after another mount has moved that directory, or has withdrawn a user's search permission.

With --control the container's own mount makes that change."""
from cluster import *
from names_helpers import open_mount_namespace


def run_change(path, other_path, command):
    for name in ("first/shot/scratch", "second", "third"):
        os.makedirs(f"{path}/{name}")
    with open_mount_namespace() as run_shell:
        run_shell(f"mount -t tmpfs nested {path}/first/shot/scratch")
        run_shell(f"own={path}; other={path if IS_CONTROL else other_path}; {command}")
        check_promise("nested " in run_shell("cut -c-7 /proc/mounts").stdout, "the nested mount is gone")


def check_move(path, other_path):
    run_change(path, other_path, f"""mv $other/first/shot $other/second; {sys.executable} -c "import os; os.rename('$own/second/shot', '$own/third/shot')" """)


def check_chmod(path, other_path):
    run_change(path, other_path, "cd $own/first; ls shot; chmod 700 $other/first; ! setpriv --reuid 61001 --regid 61001 --clear-groups ls shot/scratch")


run_file_cases(globals())
