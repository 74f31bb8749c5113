#!/usr/bin/env python3
# Expected to fail.
"""G4, B4: new opens of a file that is bind-mounted into a container return the old version after an overwrite in place."""
import os, time
from cluster import *
from names_helpers import open_mount_namespace


def check_bind_mounted_file():
    with Cluster() as cluster:
        shot, volume = cluster.get_mount("lon") + "/shot", cluster.work_directory + "/volume"
        os.mkdir(shot)
        os.mkdir(volume)
        write_file(shot + "/frame", b"version 1")
        write_file(volume + "/frame", b"")
        with open_mount_namespace() as run_shell:
            suffix = "" if IS_CONTROL else "/frame"  # The control binds the directory.
            run_shell(f"mount --bind {shot}{suffix} {volume}{suffix}")
            # Without an open reader, the old version is served for about 2 s, and every later open gives ESTALE.
            with open(shot + "/frame", "rb"):
                write_file(cluster.get_mount("lon", 2) + "/shot/frame", b"version 2")
                assert read_file(shot + "/frame") == b"version 2"
                time.sleep(10)
                result = run_shell(f"cat {volume}/frame", check=False)
        check_promise(result.stdout != "version 1", "an open in the container read 'version 1', 10 s after the same mount had read 'version 2'")
        return result.stdout + result.stderr


run_case(check_bind_mounted_file)
