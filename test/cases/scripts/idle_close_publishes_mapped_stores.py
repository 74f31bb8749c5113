#!/usr/bin/env python3
# Expected to fail.
"""F5, G11: the close of an O_RDWR open that wrote nothing saves another process's unfinished stores to a mapping. With --control it is O_WRONLY."""
from cluster import *
from saves_helpers import *


def check_idle_close(path, other_path):
    write_file(path, b"old old")
    writer = start_child("""
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:3] = b"new"
            wait_for_parent()
            mapping[4:] = b"new"
    """, path)
    os.close(os.open(path, os.O_WRONLY if IS_CONTROL else os.O_RDWR))
    content = read_file(other_path)
    finish_child(writer)
    check_promise(content == b"old old", f"another mount read {content} while the writer had the file open")


run_file_cases(globals())
