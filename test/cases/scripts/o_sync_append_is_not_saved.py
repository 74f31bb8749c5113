#!/usr/bin/env python3
# Expected to fail.
"""B10, F2: a write with O_SYNC or O_DSYNC includes an fsync, but with O_APPEND it saves nothing."""
import contextlib, os
from cluster import *
from saves_helpers import *

RECORDS = [b"record %d\n" % index for index in range(3)]


def check_synchronous_appends():
    with Cluster() as cluster, contextlib.ExitStack() as descriptors:
        names = ["O_SYNC", "O_DSYNC"]
        for name in names:
            path, _ = get_paths(cluster, name)
            write_file(path, b"")
            descriptor = descriptors.enter_context(open_descriptor(path, os.O_WRONLY | getattr(os, name) | (0 if IS_CONTROL else os.O_APPEND)))
            for record in RECORDS:
                os.write(descriptor, record)
        cluster.run_dev("kill", "lon-mount-1")
        contents = {name: read_file(get_paths(cluster, name)[1]) for name in names}
        check_promise(set(contents.values()) == {b"".join(RECORDS)},
                      f"{len(RECORDS)} synchronous writes to each file succeeded; after a crash of the mount the files have {contents}")


run_case(check_synchronous_appends)
