#!/usr/bin/env python3
# Expected to fail.
"""G5, B13: after another mount moves a process's working directory, ".." still names the old parent, so rm removes the wrong file."""
import os, subprocess, time
from cluster import *


def check_moved_working_directory():
    with Cluster() as cluster:
        root = cluster.get_mount("lon")
        os.makedirs(root + "/live/shot")
        os.mkdir(root + "/omitted")
        for parent in ("live", "omitted"):
            write_file(f"{root}/{parent}/cut", parent.encode() + b"\n")
        shell = subprocess.Popen(["sh", "-c", "read line; ls; cat ../cut; /bin/pwd -P; rm ../cut"], cwd=root + "/live/shot",
                                 stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        mover = root if IS_CONTROL else cluster.get_mount("lon", 2)
        os.rename(mover + "/live/shot", mover + "/omitted/shot")
        time.sleep(10)
        cluster.run_cli("sync", root)
        output = shell.communicate("\n", timeout=60)[0].replace(root, "").split()
        check_promise("live" not in output and os.path.exists(root + "/live/cut"),
                      f"10 s and a sync after the move to /omitted/shot, `cat ../cut; pwd -P` printed {output}; "
                      f"after `rm ../cut`, /live has {os.listdir(root + '/live')} and /omitted has {os.listdir(root + '/omitted')}")


run_case(check_moved_working_directory)
