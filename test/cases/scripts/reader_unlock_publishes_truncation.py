#!/usr/bin/env python3
# Expected to fail.
"""F5, G11, F6: when `flock f COMMAND` ends, it saves the truncation of an overwrite that another process began meanwhile."""
import time
from cluster import *
from saves_helpers import *


def check_unlock_of_reader():
    with Cluster() as cluster:
        path, other_path = get_paths(cluster, "beauty.1001.exr")
        write_file(path, b"old frame")
        reader = start_child(f"""
            file = open(path, "rb")
            if {not IS_CONTROL}:
                fcntl.flock(file, fcntl.LOCK_EX)
            wait_for_parent()
        """, path)
        writer = start_child("""
            file = open(path, "wb", buffering=0)
            file.write(b"new")
            wait_for_parent()
        """, path)
        finish_child(reader)
        time.sleep(2)
        finish_child(writer, kill=True)
        content = read_file(other_path)
        check_promise(content == b"old frame", f"the overwrite was never closed or synced, but another mount reads {content!r}")


run_case(check_unlock_of_reader)
