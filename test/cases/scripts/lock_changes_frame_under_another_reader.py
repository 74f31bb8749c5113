#!/usr/bin/env python3
# Expected to fail.
"""G11, B4: a reader that takes no lock gets half of the old frame and half of the new one when another process takes a shared lock."""
import fcntl, os
from cluster import *
from saves_helpers import *

HALF_SIZE = 1 << 20


def check_reader():
    with Cluster() as cluster:
        path, other_path = get_paths(cluster, "beauty.1001.exr")
        with open(path, "wb", buffering=0) as renderer:
            renderer.write(b"A" * 2 * HALF_SIZE)
            viewer = start_child(f"""
                file = open(path, "rb")
                wait_for_parent()
                if {not IS_CONTROL}:
                    fcntl.flock(file, fcntl.LOCK_SH)
            """, path)
        with open(path, "rb", buffering=0) as reader:  # The frame is saved, and no process has it open for writing.
            content = reader.read(HALF_SIZE)
            write_file(other_path, b"B" * 2 * HALF_SIZE)
            finish_child(viewer)
            content += reader.read()
        check_promise(content == b"A" * 2 * HALF_SIZE,
                      f"one descriptor read {content.count(b'A')} bytes of the old frame and {content.count(b'B')} of the new one")


run_case(check_reader)
