#!/usr/bin/env python3
# Expected to fail.
"""G14, G5: truncate(2) of a log that a job has open is not saved, and the job's close then erases other mounts' later appends."""
import os, time
from cluster import *
from saves_helpers import *


def check_appends():
    with Cluster() as cluster:
        path, other_path = get_paths(cluster, "farm.log")
        write_file(path, b"yesterday\n")
        job = start_child("""
            with open(path, "ab", buffering=0) as log:
                wait_for_parent()
                log.write(b"mount 1\\n")
        """, path)
        if IS_CONTROL:
            with open(path, "r+b") as file:
                file.truncate(0)
        else:
            os.truncate(path, 0)
        time.sleep(6)
        write_file(other_path, b"mount 2\n", os.O_APPEND, sync=True)
        finish_child(job)
        content = read_file(other_path)
        check_promise(b"mount 2\n" in content, f"mount 2 appended and fsynced a line 6 s after the truncation, but the file has {content!r}")


run_case(check_appends)
