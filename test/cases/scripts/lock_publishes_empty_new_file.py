#!/usr/bin/env python3
# Expected to fail.
"""B4, F3, F6: a lock on a new file publishes it with zero bytes, and that file stays if the writer is killed."""
import os
from cluster import *
from saves_helpers import *


def get_size(path):
    return os.stat(path).st_size if os.path.exists(path) else None


def check_new_name():
    with Cluster() as cluster:
        path, other_path = get_paths(cluster, "cache.1001.h5")
        writer = start_child(f"""
            file = open(path, "w+b", buffering=0)
            file.write(b"header")
            if {not IS_CONTROL}:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            file.write(bytes(100_000))
            wait_for_parent()
        """, path)
        size_while_open = get_size(other_path)
        finish_child(writer, kill=True)
        size_after_kill = get_size(other_path)
        check_promise(size_while_open is None and size_after_kill is None,
                      f"another mount sees the unsaved name: size {size_while_open} during the write, size {size_after_kill} after SIGKILL of the writer")


run_case(check_new_name)
