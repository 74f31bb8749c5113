#!/usr/bin/env python3
# Expected to fail.
"""B1, F26: seekdir to a position in an earlier page skips existing names if names before it were removed."""
import ctypes, os
from concurrent.futures import ThreadPoolExecutor
from cluster import *
from names_helpers import libc

libc.opendir.restype = libc.readdir.restype = ctypes.c_void_p
libc.telldir.restype = ctypes.c_long
NAME_OFFSET, NAME_COUNT, BATCH_SIZE = 19, 3000, 100


def read_names(stream, count):
    names = []
    while len(names) < count and (entry := libc.readdir(stream)):
        names.append(ctypes.string_at(entry + NAME_OFFSET).decode())
    return names


def check_seekdir():
    with Cluster() as cluster:
        directory = cluster.get_mount("lon") + "/frames"
        os.mkdir(directory)
        expected, listed = {f"{index:05}" for index in range(NAME_COUNT)}, set()
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda name: os.symlink("target", f"{directory}/{name}"), expected))
        stream = ctypes.c_void_p(libc.opendir(directory.encode()))
        while batch := read_names(stream, BATCH_SIZE):
            position = libc.telldir(stream)
            read_names(stream, BATCH_SIZE)  # Reads ahead, and then returns to position.
            listed.update(batch)
            for name in set() if IS_CONTROL else expected.intersection(batch):
                os.unlink(f"{directory}/{name}")
            libc.seekdir(stream, ctypes.c_long(position))
        libc.closedir(stream)
        skipped = sorted(expected - listed)
        check_promise(not skipped, f"the listing skipped {len(skipped)} names that existed throughout, such as {skipped[:3]}")


run_case(check_seekdir)
