#!/usr/bin/env python3
# Expected to fail.
"""F18: a chmod of a directory on another mount silently detaches the mounts that a container has below that directory."""
import os
from cluster import *
from names_helpers import open_mount_namespace


def check_nested_mounts():
    with Cluster() as cluster:
        show, other_show = cluster.get_mount("lon") + "/show", cluster.get_mount("lon", 2) + "/show"
        volume, scratch = cluster.work_directory + "/volume", cluster.work_directory + "/scratch"
        for directory in (show + "/published", show + "/scratch", volume, scratch):
            os.makedirs(directory)
        write_file(show + "/published/frame", b"approved")
        with open_mount_namespace() as run_shell:
            # As docker run -v show:/show -v show/published:/show/published:ro -v scratch:/show/scratch.
            run_shell(f"mount --bind {show} {volume}; mount --bind -o ro {show}/published {volume}/published;"
                      f"mount --bind {scratch} {volume}/scratch; printf cache > {volume}/scratch/cache")
            if not IS_CONTROL:
                os.chmod(other_show, 0o775)
            scratch_read = run_shell(f"cat {volume}/scratch/cache", check=False)
            run_shell(f"printf overwritten > {volume}/published/frame", check=False)
            mount_count = run_shell("cat /proc/self/mounts").stdout.count(volume + "/")
        content = read_file(other_show + "/published/frame")
        check_promise(mount_count == 2 and content == b"approved" and scratch_read.stdout == "cache",
                      f"{mount_count} of 2 nested mounts remain; the read of scratch/cache gave "
                      f"{(scratch_read.stdout + scratch_read.stderr).split(': ')[-1]!r}; the frame under the read-only mount is {content!r}")


run_case(check_nested_mounts)
