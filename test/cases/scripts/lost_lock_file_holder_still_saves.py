#!/usr/bin/env python3
# Expected to fail.
"""F21, G15: after its mount loses its lease, the holder of a lock file still saves, and undoes the next holder's update."""
import fcntl, time
from cluster import *
from saves_helpers import *


def check_lock_file():
    with Cluster() as cluster:
        path, other_path = get_paths(cluster, "versions.txt")
        write_file(path, b"")
        first_holder = start_child("""
            with open(path + ".lock", "a") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)
                with open(path) as file:
                    content = file.read()
                wait_for_parent()
                with open(path, "w") as file:
                    file.write(content + "first\\n")
                fcntl.flock(lock, fcntl.LOCK_UN)
        """, path)
        if IS_CONTROL:
            finish_child(first_holder)
        cluster.run_dev("pause", "lon-mount-1")
        with open(other_path + ".lock", "a") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)  # Granted when the lease expires, after 30 s.
            write_file(other_path, read_file(other_path) + b"second\n", sync=True)
            fcntl.flock(lock, fcntl.LOCK_UN)
        cluster.run_dev("resume", "lon-mount-1")
        time.sleep(5)
        if not IS_CONTROL:
            finish_child(first_holder)
        content = read_file(other_path)
        check_promise(b"second" in content, f"the second holder's saved update is gone: the file has {content!r}, and the first holder exited with {first_holder.returncode}")


run_case(check_lock_file)
