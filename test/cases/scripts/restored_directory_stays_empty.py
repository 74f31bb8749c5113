#!/usr/bin/env python3
# Expected to fail.
"""R20, B1: a restored directory is empty and gives ENOENT on the mount that removed it, if it was a working directory."""
import os, shutil, subprocess, time
from cluster import *


def check_restored_directory():
    with Cluster() as cluster:
        show, other_show = cluster.get_mount("lon") + "/show", cluster.get_mount("lon", 2) + "/show"
        os.makedirs(show + "/shot")
        write_file(show + "/shot/scene", b"scene")
        idle_shell = subprocess.Popen(["cat"], stdin=subprocess.PIPE, cwd=show if IS_CONTROL else show + "/shot")
        shutil.rmtree(show + "/shot")
        cluster.run_cli("restore", show)
        os.listdir(show + "/shot")
        idle_shell.communicate()
        time.sleep(6)
        assert read_file(other_show + "/shot/scene") == b"scene"
        names, exists = os.listdir(show + "/shot"), os.path.exists(show + "/shot/scene")
        check_promise(names == ["scene"] and exists,
                      f"6 s after a successful restore and the shell's exit, listdir gives {names} and exists(scene) is {exists}; "
                      "another mount of the site reads the file")


run_case(check_restored_directory)
