#!/usr/bin/env python3
"""F3, G11: a new file that gets over 4,096 xattrs is saved before its close. With --control it gets 4,000."""
from cluster import *


def check_new_file(path, other_path):
    with open(path, "wb", buffering=0) as file:
        file.write(b"half")
        for index in range(4000 if IS_CONTROL else 4100):
            os.setxattr(file.fileno(), f"user.{index}", b"v")
        check_promise(not os.path.exists(other_path), "another mount sees the file before its close")


run_file_cases(globals())
