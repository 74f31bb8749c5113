#!/usr/bin/env python3
"""F26, F18: a new file with over 4,096 xattrs, within the limit of 256 KiB, cannot be saved.

--control sets 4,000.
"""
from cluster import *

XATTR_COUNT = 4000 if IS_CONTROL else 4200


def check_new_file(path, other_path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"frame")
    for index in range(XATTR_COUNT):
        os.setxattr(descriptor, f"user.{index}", b"v")
    try:
        os.close(descriptor)
    except OSError as error:
        raise Violation(f"{XATTR_COUNT} setxattr calls succeeded, and close gave {error}; the file exists: {os.path.exists(other_path)}")
    check_promise(len(os.listxattr(other_path)) == XATTR_COUNT, "xattrs are missing")


run_file_cases(globals())
