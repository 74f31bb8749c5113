#!/usr/bin/env python3
"""F19: a shared lock does not move a descriptor with unsaved writes to the current content. With --control the lock is exclusive."""
import fcntl
from cluster import *


def check_lock(path, other_path):
    write_file(path, b"- old")
    with open(path, "r+b", buffering=0) as file:
        file.write(b"+")
        write_file(other_path, b"- new")
        fcntl.flock(file, fcntl.LOCK_EX if IS_CONTROL else fcntl.LOCK_SH)
        content = os.pread(file.fileno(), 5, 0)
    check_promise(content == b"+ new", f"the locked descriptor read {content}")


def check_saved_content(path, other_path):
    write_file(path, b"- old")
    with open(path, "r+b", buffering=0) as file:
        file.write(b"+")
        write_file(other_path, b"- newer")
        fcntl.lockf(file, fcntl.LOCK_EX if IS_CONTROL else fcntl.LOCK_SH)
        check_promise(read_file(other_path) == b"- newer", "the lock saved the write")
    content = read_file(other_path)
    check_promise(content == b"+ newer", f"the close saved {content}")


def check_writes_of_other_open(path, other_path):
    """The shared lock of another open of the same process must not mix them with the other mount's version."""
    for index, mode in enumerate(["rb", "r+b", "r+b"]):
        write_file(f"{path}{index}", b"- old")
        with open(f"{path}{index}", "r+b", buffering=0) as writer, open(f"{path}{index}", mode, buffering=0) as locked:
            writer.write(b"+")
            if index == 2:
                locked.write(b"+")
            write_file(f"{other_path}{index}", b"- newer")
            fcntl.flock(locked, fcntl.LOCK_SH)
        content = read_file(f"{other_path}{index}")
        check_promise(content == b"+ old", f"case {index}: the close saved {content}, which is neither writer's version")


run_file_cases(globals())
