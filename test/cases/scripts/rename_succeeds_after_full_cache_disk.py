#!/usr/bin/env python3
# Expected to fail.
"""E2: after a close fails because the cache disk is full, the rename succeeds and replaces the good frame with an empty file.

It needs root, to give the mount a small tmpfs as its cache directory.
"""
import contextlib, os, subprocess, tempfile
from cluster import *
from saves_helpers import *

FILE_MEGABYTES = 320  # More than the mount keeps in memory.


def render_file(path):
    """Returns the errors of write and close."""
    errors, block, descriptor = [], os.urandom(1 << 20), os.open(path, os.O_WRONLY | os.O_TRUNC)
    try:
        for _ in range(FILE_MEGABYTES):
            os.write(descriptor, block)
    except OSError as error:
        errors.append(f"write: {error.strerror}")
    try:
        os.close(descriptor)
    except OSError as error:
        errors.append(f"close: {error.strerror}")
    return errors


def check_rename():
    with Cluster() as cluster, contextlib.ExitStack() as cleanup:
        if not IS_CONTROL:
            cache_directory = cluster.get_data_directory("lon-mount-1")
            cluster.run_dev("kill", "lon-mount-1")
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", cache_directory], check=True)
            cleanup.callback(subprocess.run, ["umount", "--lazy", cache_directory])
            cluster.run_dev("start", "lon-mount-1")
        path, other_path = get_paths(cluster, "smoke.1001.vdb")
        write_file(path, b"good frame")
        descriptor, temporary_path = tempfile.mkstemp(dir=cluster.get_mount("lon"))
        os.close(descriptor)
        errors = render_file(temporary_path)
        with contextlib.suppress(OSError):
            os.rename(temporary_path, path)
        size = os.stat(other_path).st_size
        check_promise(size in (len(b"good frame"), FILE_MEGABYTES << 20), f"after {errors} the rename succeeded, and the frame has {size} bytes")


run_case(check_rename)
