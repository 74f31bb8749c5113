#!/usr/bin/env python3
# Expected to fail.
"""C2, C3, C4: `exec` and `verify` exit with 0 while a descendant still has a frame open, and the saved frame is empty."""
import os
from cluster import *

# The task claims the frame with an empty placeholder. A child writes the frame, and closes it after the task has exited.
RENDERER = """
import os, sys, time
path, waits_for_child = sys.argv[1], sys.argv[2] == "wait"
open(path, "w").close()
read_end, write_end = os.pipe()
child = os.fork()
if child == 0:
    os.close(1), os.close(2)
    with open(path, "wb", buffering=0) as frame:
        frame.write(b"first half ")
        os.write(write_end, b"started")
        time.sleep(8)
        frame.write(b"second half")
    os._exit(0)
os.read(read_end, 1)
print(child)
if waits_for_child:
    os.wait()
"""


def check_task():
    with Cluster() as cluster:
        directory = cluster.get_mount("lon") + "/frames"
        os.mkdir(directory)
        task = cluster.run_cli("exec", "--mount", directory, "--", sys.executable, "-c", RENDERER, f"{directory}/beauty.1001.exr",
                               "wait" if IS_CONTROL else "detach", check=False)
        verification = cluster.run_cli("verify", directory, "--frames", "1001", check=False)
        saved = read_file(cluster.get_mount("lon", 2) + "/frames/beauty.1001.exr")
        wait_until(lambda: read_file(cluster.get_mount("lon", 2) + "/frames/beauty.1001.exr"), 12)  # The child ends before the unmount.
        check_promise(task.returncode != 0 or verification.returncode != 0 or saved == b"first half second half",
                      f"exec and verify exited with 0 ({verification.stdout.strip()}), but another mount then read {saved!r}")


run_case(check_task)
