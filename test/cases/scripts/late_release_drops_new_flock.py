#!/usr/bin/env python3
# Expected to fail.
"""F19, G15: the late RELEASE of a closed descriptor unlocks the flock of a newer one, so two mounts hold an exclusive lock at once.

The trigger is a large file that is written on the same mount: the kernel queues RELEASE behind its writeback.
"""
import fcntl, os, time
from cluster import *
from saves_helpers import *

LARGE_FILE_MEGABYTES = 600
LOCK_FILE_COUNT = 10


def try_lock(descriptor):
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    except BlockingIOError:
        return False


def check_mutual_exclusion():
    with Cluster(bandwidth="200Mbit/s") as cluster:
        writer = start_child(f"""
            block = os.urandom(1 << 20)
            file = open(path, "wb", buffering=0)
            wait_for_parent()
            for _ in range({0 if IS_CONTROL else LARGE_FILE_MEGABYTES}):
                file.write(block)
            print(flush=True)
            file.close()
        """, cluster.get_mount("lon") + "/plate.mov")
        lock_paths = [get_paths(cluster, f"lock-{index}") for index in range(LOCK_FILE_COUNT)]
        for path, _ in lock_paths:
            write_file(path, b"")
        descriptors = [os.open(path, os.O_RDONLY) for path, _ in lock_paths]
        for descriptor in descriptors:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.write(writer.stdin.fileno(), b"\n")
        writer.stdout.readline()
        time.sleep(1.5)

        held = {}
        for (path, other_path), descriptor in zip(lock_paths, descriptors):
            os.close(descriptor)
            held[other_path] = os.open(path, os.O_RDONLY)
            fcntl.flock(held[other_path], fcntl.LOCK_EX)
        finish_child(writer)
        time.sleep(1)

        granted_count = 0
        for other_path, descriptor in held.items():
            with open_descriptor(other_path, os.O_RDONLY) as other_descriptor:
                granted_count += try_lock(other_descriptor)
            os.close(descriptor)
        check_promise(granted_count == 0, f"mount 1 holds LOCK_EX on {len(held)} files, and mount 2 was granted LOCK_EX on {granted_count} of them")


run_case(check_mutual_exclusion)
