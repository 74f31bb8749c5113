#!/usr/bin/env python3
# Expected to fail.
"""F6, G12: while a reader has a killed writer's new O_EXCL file open, its name gives ENOENT to stat and rm, and EEXIST to cp, on every mount."""
import os, subprocess, time
from cluster import *


def check_killed_copy():
    with Cluster() as cluster:
        path, other_path = cluster.get_mount("lon") + "/plate", cluster.get_mount("lon", 2) + "/plate"
        source = cluster.work_directory + "/source"
        write_file(source, b"pixels")
        writer = subprocess.Popen(["cp", "/dev/stdin", path], stdin=subprocess.PIPE, bufsize=0)
        writer.stdin.write(b"pix")
        assert wait_until(lambda: os.path.exists(path) and os.path.getsize(path) > 0, 30)
        with open(source if IS_CONTROL else path, "rb"):
            writer.kill()
            writer.wait()
            time.sleep(40)  # Longer than a lease.
            exists = os.path.exists(other_path)
            retry = subprocess.run(f"rm -f {other_path}; cp {source} {other_path}", shell=True, capture_output=True, text=True, timeout=60)
        check_promise(retry.returncode == 0, f"40 s after the kill, exists is {exists}, but `rm -f; cp` gave {retry.stderr.split(': ')[-1]!r}")


run_case(check_killed_copy)
