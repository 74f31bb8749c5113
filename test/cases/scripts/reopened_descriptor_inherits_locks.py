#!/usr/bin/env python3
"""F19: a new descriptor that locks a file inherits the OFD ranges of a closed one, so other mounts cannot lock them.

The kernel reuses the address that names the holder. A mapped write on the same mount delays the RELEASE, and --control omits it.
"""
import fcntl, struct
from cluster import *
from saves_helpers import *

LARGE_FILE_MEGABYTES = 600
LOCK_FILE_COUNT = 10


def try_lock(descriptor, offset):
    try:
        fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, offset, 1, 0))
    except BlockingIOError:
        return False
    return True


def check_ranges():
    with Cluster(bandwidth="200Mbit/s") as cluster:
        writer = start_child(f"""
            file = open(path, "w+b", buffering=0)
            file.truncate({LARGE_FILE_MEGABYTES << 20})
            output, block = mmap.mmap(file.fileno(), 0), os.urandom(1 << 20)
            wait_for_parent()
            for _ in range({0 if IS_CONTROL else LARGE_FILE_MEGABYTES}):
                output.write(block)
            print(flush=True)
            output.flush()
            file.close()
        """, cluster.get_mount("lon") + "/plate.mov")
        lock_paths = [get_paths(cluster, f"lock-{index}") for index in range(LOCK_FILE_COUNT)]
        descriptors = []
        for path, _ in lock_paths:
            write_file(path, b"")
            descriptors.append(os.open(path, os.O_RDWR))
            check_promise(try_lock(descriptors[-1], 0), "the first lock was refused")
        os.write(writer.stdin.fileno(), b"\n")
        writer.stdout.readline()
        time.sleep(1.5)
        for index, (path, _) in enumerate(lock_paths):
            os.close(descriptors[index])
            descriptors[index] = os.open(path, os.O_RDWR)
            check_promise(try_lock(descriptors[index], 1), "the new descriptor's lock was refused")
        finish_child(writer)
        for (_, other_path), descriptor in zip(lock_paths, descriptors):
            with open_descriptor(other_path, os.O_RDWR) as other_descriptor:
                is_free, is_held = poll_until(lambda: try_lock(other_descriptor, 0), 10), not try_lock(other_descriptor, 1)
            os.close(descriptor)
            check_promise(is_free, "byte 0 is still locked 10 s after the close of its holder")
            check_promise(is_held, "another mount was granted byte 1, which the new descriptor holds")


run_case(check_ranges)
