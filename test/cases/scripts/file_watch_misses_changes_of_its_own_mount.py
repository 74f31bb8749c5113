#!/usr/bin/env python3
# Expected to fail.
"""F3: an inotify watch on a file gets no event when the same mount overwrites it or appends to it."""
import os, select
from cluster import *
from names_helpers import check_errno, libc

IN_MODIFY, IN_ATTRIB, IN_CLOSE_WRITE = 0x2, 0x4, 0x8


def check_watch():
    with Cluster() as cluster:
        directory = cluster.get_mount("lon")
        write_file(directory + "/manifest", b"version 1")
        descriptor = libc.inotify_init()
        watched_path = directory if IS_CONTROL else directory + "/manifest"
        check_errno(libc.inotify_add_watch(descriptor, watched_path.encode(), IN_MODIFY | IN_ATTRIB | IN_CLOSE_WRITE))
        write_file(directory + "/manifest", b"version 2")
        write_file(directory + "/manifest", b"\n", os.O_APPEND)
        has_event = bool(select.select([descriptor], [], [], 6)[0])
        os.close(descriptor)
        check_promise(has_event, "no event arrived within 6 s of an overwrite and an append on the watcher's own mount")


run_case(check_watch)
