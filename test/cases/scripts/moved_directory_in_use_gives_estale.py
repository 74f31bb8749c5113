#!/usr/bin/env python3
"""G16, F18: after another mount has moved a directory that is in use, its rename to another parent gives ESTALE. --control does not use it."""
from cluster import *


def check_rename(path, other_path):
    for name in ("first/shot", "second", "third"):
        os.makedirs(f"{path}/{name}")
    descriptor = os.open(path if IS_CONTROL else path + "/first/shot", os.O_RDONLY)
    os.rename(other_path + "/first/shot", other_path + "/second/shot")
    try:
        os.rename(path + "/second/shot", path + "/third/shot")
    except OSError as error:
        raise Violation(f"the rename failed: {error.strerror}")
    finally:
        os.close(descriptor)
    check_promise(os.listdir(other_path + "/third") == ["shot"], "the rename had no effect")


run_file_cases(globals())
