#!/usr/bin/env python3
# Expected to fail.
"""F20: a process that writes only its locked range, through a second open of the file, replaces another mount's saved range."""
import fcntl, os
from cluster import *
from saves_helpers import *


def write_second_range(path, record):
    with open(path, "r+b", buffering=0) as file:
        fcntl.lockf(file, fcntl.LOCK_EX, 4, 4)
        os.pwrite(file.fileno(), record, 4)
        os.fsync(file.fileno())


def check_ranges():
    with Cluster() as cluster:
        path, other_path = get_paths(cluster, "records")
        write_file(path, b"........")
        with open_descriptor(path, os.O_RDWR) as first_open:
            fcntl.lockf(first_open, fcntl.LOCK_EX, 4, 0)  # The lock belongs to the process.
            write_second_range(other_path, b"bbbb")
            with open_descriptor(path, os.O_RDWR) as second_open:
                write_second_range(other_path, b"BBBB")
                descriptor = first_open if IS_CONTROL else second_open
                os.pwrite(descriptor, b"AAAA", 0)
                os.fsync(descriptor)
        content = read_file(other_path)
        check_promise(content == b"AAAABBBB", f"each mount wrote only its locked range, but the file has {content!r}, expected b'AAAABBBB'")


run_case(check_ranges)
