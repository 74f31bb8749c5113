#!/usr/bin/env python3
# Expected to fail.
"""G16, F18: after another mount has moved a directory that is in use, a renameat of its bare name gives ESTALE. With --control it is not in use."""
from cluster import *
from meta_helpers import *


def check_rename(path, other_path):
    for name in ("first/shot", "second", "third"):
        os.makedirs(f"{path}/{name}")
    descriptors = [os.open(f"{path}/{name}", os.O_RDONLY) for name in ("second", "third", "" if IS_CONTROL else "first/shot")]
    os.rename(other_path + "/first/shot", other_path + "/second/shot")
    error, _ = call_timed(lambda: os.rename("shot", "shot", src_dir_fd=descriptors[0], dst_dir_fd=descriptors[1]))
    for descriptor in descriptors:
        os.close(descriptor)
    check_promise(not error, f"the rename failed: {describe_error(error)}")


run_file_cases(globals())
