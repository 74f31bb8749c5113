#!/usr/bin/env python3
"""G4: within 50 ms of a lookup, an open of a bind-mounted file gets that lookup's version, although another mount has replaced it.

With --control the open follows after 0.2 s."""
from cluster import *
from limits_helpers import NEAR_SITES
from names_helpers import open_mount_namespace
from saves_helpers import get_paths

READER = f"""
import os, sys, time
path, other_path, target = sys.argv[1:]
os.stat(path)
with open(other_path, "w") as file:
    file.write("new")
time.sleep({0.2 if IS_CONTROL else 0})
print(open(target).read())
"""


def check_opens():
    with Cluster(**NEAR_SITES) as cluster, open_mount_namespace() as run_shell:
        for index in range(10):
            (path, other_path), target = get_paths(cluster, f"frame{index}"), f"{cluster.work_directory}/frame{index}"
            write_file(path, b"old")
            result = run_shell(f"touch {target}; mount --bind {path} {target}; {sys.executable} -c '{READER}' {path} {other_path} {target}")
            check_promise(result.stdout == "new\n", f"an open after the close of another mount of the site read {result.stdout!r}")


run_case(check_opens)
