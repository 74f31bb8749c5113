#!/usr/bin/env python3
# Expected to fail.
"""G12, F18: a touch on another mount takes a name that O_EXCL has created; the creator's close fails and an empty file is published."""
import os, subprocess
from cluster import *


def check_exclusive_create():
    with Cluster() as cluster:
        path, other_path = cluster.get_mount("lon") + "/frame", cluster.get_mount("lon", 2) + "/frame"
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o644)  # As cp and tar open a new file.
        os.write(descriptor, b"pixels")
        touch = subprocess.run(["touch", path if IS_CONTROL else other_path], timeout=60)
        close_error = None
        try:
            os.close(descriptor)
        except OSError as error:
            close_error = error
        content = read_file(other_path)
        check_promise(close_error is None and content == b"pixels",
                      f"the O_EXCL open succeeded, touch exited with {touch.returncode}, close gave {close_error!r}, and the file holds {content!r}")


run_case(check_exclusive_create)
