#!/usr/bin/env python3
# Expected to fail.
"""F2, G15: without DIRECT_IO_ALLOW_MMAP (before Linux 6.6), unlock and rename do not save bytes that were written after a hole."""
import fcntl, os
from cluster import *
from saves_helpers import *

OFFSET = 8192


def check_saves():
    os.environ["SHOTFS_DISABLE_KERNEL_FEATURES"] = "direct_io_allow_mmap"
    with Cluster() as cluster:
        path, other_path = get_paths(cluster, "records")
        write_file(path, b"")
        with open_descriptor(path, os.O_RDWR) as descriptor:
            if not IS_CONTROL:
                open(path, "a+b").close()
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            os.pwrite(descriptor, b"record", OFFSET)
            fcntl.flock(descriptor, fcntl.LOCK_UN)
            after_unlock = read_file(other_path)[OFFSET:]
            os.rename(path, path + ".done")
            after_rename = read_file(other_path + ".done")[OFFSET:]
        check_promise(after_unlock == after_rename == b"record", f"another mount read {after_unlock!r} after the unlock and {after_rename!r} after the rename")


run_case(check_saves)
