#!/usr/bin/env python3
# Expected to fail.
"""G4, B12, G14: while one process has an unsaved append, new opens on its mount get the version that it opened.

The version goes backwards, and an in-place edit then erases appends that were saved before its open.
"""
import os
from cluster import *
from saves_helpers import *


def check_new_opens():
    with Cluster() as cluster:
        path, other_path = get_paths(cluster, "frames.csv")
        write_file(path, b"state=open\n")
        with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as appender:
            write_file(other_path, b"mount 2\n", os.O_APPEND, sync=True)
            first_content = read_file(path)
            os.write(appender, b"mount 1\n")
            if IS_CONTROL:
                os.fsync(appender)
            second_content = read_file(path)
            finish_child(start_child("""
                with open(path, "r+b") as file:
                    file.write(b"state=done")
                wait_for_parent()
            """, path))
        final_content = read_file(other_path)
        check_promise(b"mount 2" in second_content and b"mount 2" in final_content,
                      f"one open read {first_content!r}, a later one {second_content!r}; after an edit of the header every mount has {final_content!r}")


run_case(check_new_opens)
