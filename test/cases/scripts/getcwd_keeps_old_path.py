#!/usr/bin/env python3
# Expected to fail.
"""G5: getcwd gives the old path after another mount has moved the working directory. --control moves it on the same mount."""
from cluster import *


def check_path(path, other_path):
    os.makedirs(path + "/old")
    os.chdir(path + "/old")
    mover = path if IS_CONTROL else other_path
    os.rename(mover + "/old", mover + "/new")
    result = os.getcwd()
    os.chdir("/")
    check_promise(result == path + "/new", f"getcwd gave {result}")


run_file_cases(globals())
