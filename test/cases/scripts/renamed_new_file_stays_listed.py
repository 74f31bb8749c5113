#!/usr/bin/env python3
"""G5, G12: a new file that had two O_TRUNC opens keeps its old name on their mount after another mount renames it.

--control closes the first open before the rename.
"""
from cluster import *


def check_rename(path, other_path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
    write_file(path, b"frame")
    if IS_CONTROL:
        os.close(descriptor)
    os.rename(other_path, other_path + ".final")
    time.sleep(1)
    is_listed, exists = os.path.basename(path) in os.listdir(os.path.dirname(path)), os.path.exists(path)
    if not IS_CONTROL:
        os.close(descriptor)
    check_promise(not is_listed and not exists, f"1 s after the rename the old name is listed: {is_listed}; stat finds it: {exists}; after the close another mount finds it: {os.path.exists(other_path)}")


run_file_cases(globals())
