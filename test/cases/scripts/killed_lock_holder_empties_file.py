#!/usr/bin/env python3
# Expected to fail.
"""F6: a process that locks a file, overwrites it through a second open and is killed leaves the file empty."""
import time
from cluster import *
from saves_helpers import *

PREVIOUS_CONTENT = b'{"version": 41}\n'


def check_killed_lock_holder():
    with Cluster() as cluster:
        path, other_path = get_paths(cluster, "shot.json")
        write_file(path, PREVIOUS_CONTENT)
        writer = start_child(f"""
            lock = open(path, "r+")
            if {not IS_CONTROL}:
                fcntl.lockf(lock, fcntl.LOCK_EX)
            output = open(path, "wb", buffering=0)
            output.write(b'{{"vers')
            wait_for_parent()
        """, path)
        finish_child(writer, kill=True)
        time.sleep(1)
        content = read_file(other_path)
        check_promise(content == PREVIOUS_CONTENT, f"after SIGKILL of the writer another mount read {content!r}, expected {PREVIOUS_CONTENT!r}")


run_case(check_killed_lock_holder)
