#!/usr/bin/env python3
# Expected to fail.
"""F15, F6: a stat of an open log through a hard link with another suffix stops its periodic saves, and its save after a kill."""
import os, subprocess, time
from cluster import *


def check_linked_log():
    with Cluster() as cluster:
        root, other_root = cluster.get_mount("lon"), cluster.get_mount("lon", 2)
        writer = subprocess.Popen(["sh", "-c", f"exec cat > {root}/task.log"], stdin=subprocess.PIPE, bufsize=0)
        writer.stdin.write(b"started\n")
        assert wait_until(lambda: os.path.exists(other_root + "/task.log"), 30)
        os.link(other_root + "/task.log", other_root + "/latest")
        if not IS_CONTROL:
            os.stat(root + "/latest")
        time.sleep(4)
        writer.stdin.write(b"failed\n")
        time.sleep(10)
        before_kill = read_file(other_root + "/task.log")
        writer.kill()
        writer.wait()
        time.sleep(3)
        after_kill = read_file(other_root + "/task.log")
        check_promise(before_kill == after_kill == b"started\nfailed\n",
                      f"10 s after its second line task.log was {before_kill!r}, and after the kill {after_kill!r}")


run_case(check_linked_log)
