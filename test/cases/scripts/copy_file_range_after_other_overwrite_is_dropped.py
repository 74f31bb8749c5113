#!/usr/bin/env python3
# Expected to fail.
"""B10, G2: after another open of the mount has overwritten a file, copy_file_range, fsync and close succeed and save nothing."""
import os
from cluster import *
from saves_helpers import *

FRAME = b"F" * 200_000


def check_copy():
    with Cluster() as cluster:
        path, other_path = get_paths(cluster, "latest.exr")
        write_file(path, b"old")
        write_file(path + ".source", FRAME)
        copier = start_child(f"""
            with open(path + ".source", "rb") as source, open(path, "wb", buffering=0) as output:
                wait_for_parent()
                if {IS_CONTROL}:
                    output.write(source.read())
                while os.copy_file_range(source.fileno(), output.fileno(), 1 << 30):
                    pass
                os.fsync(output.fileno())
        """, path)
        write_file(path, b"placeholder")
        finish_child(copier)
        content = read_file(other_path)
        check_promise(copier.returncode != 0 or content == FRAME, f"the last writer copied, fsynced and closed {len(FRAME)} bytes, but the file has {content[:20]!r}")


run_case(check_copy)
