#!/usr/bin/env python3
# Expected to fail.
"""B10, F20: bytes that copy_file_range adds past the end of a file, under a range lock, are saved as zeros."""
import fcntl, os
from cluster import *
from saves_helpers import *

PART_SIZE = 200_000


def check_parts():
    with Cluster() as cluster:
        path, other_path = get_paths(cluster, "joined")
        write_file(path, b"")
        write_file(path + ".part2", b"2" * PART_SIZE)
        with open(path, "r+b", buffering=0) as output, open(path + ".part2", "rb") as part:
            fcntl.lockf(output, fcntl.LOCK_EX, PART_SIZE, PART_SIZE)
            with open(other_path, "r+b", buffering=0) as other_output:
                fcntl.lockf(other_output, fcntl.LOCK_EX, PART_SIZE, 0)
                other_output.write(b"1" * PART_SIZE)
            if IS_CONTROL:
                byte_count = os.pwrite(output.fileno(), part.read(), PART_SIZE)
            else:
                byte_count = os.copy_file_range(part.fileno(), output.fileno(), PART_SIZE, 0, PART_SIZE)
            os.fsync(output.fileno())
        content = read_file(other_path)
        check_promise(content == b"1" * PART_SIZE + b"2" * byte_count,
                      f"{byte_count} bytes were copied and fsynced, but the file has {content.count(b'2')} of them and {content.count(0)} zeros")


run_case(check_parts)
