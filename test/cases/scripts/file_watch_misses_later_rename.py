#!/usr/bin/env python3
# Expected to fail.
"""F3: an inotify watch on a file misses a rename that follows an overwrite. --control omits the overwrite."""
from cluster import *
from inotify_helpers import *


def check_rename(path, _):
    write_file(path, b"version 1")
    watch = Watch(path)
    if not IS_CONTROL:
        write_file(path, b"version 2")
    os.rename(path, path + ".old")
    watch.expect_events(IN_MOVE_SELF, "a rename", timeout=2)


run_file_cases(globals())
