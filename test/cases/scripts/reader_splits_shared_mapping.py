#!/usr/bin/env python3
# Expected to fail.
"""F18, F3, B10: with a reader present, two shared mappings of one file on one mount are separate, and one's msync undoes the other's."""
import contextlib, ctypes, mmap, os
from cluster import *
from saves_helpers import *

MS_SYNC = 4
SIZE = 8
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]


@contextlib.contextmanager
def map_file(path):
    """Maps path as C programs do: the descriptor is closed after mmap."""
    with open_descriptor(path, os.O_RDWR) as descriptor:
        address = libc.mmap(None, SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
    try:
        yield address
    finally:
        libc.munmap(ctypes.c_void_p(address), SIZE)


def store_and_sync(address, offset, data):
    ctypes.memmove(address + offset, data, len(data))
    if libc.msync(ctypes.c_void_p(address), SIZE, MS_SYNC) != 0:
        raise OSError(ctypes.get_errno(), "msync failed")


def check_mappings():
    with Cluster() as cluster:
        path, other_path = get_paths(cluster, "tiles")
        write_file(path, b"." * SIZE)
        with contextlib.ExitStack() as resources:
            first = resources.enter_context(map_file(path))
            if not IS_CONTROL:
                resources.enter_context(open_descriptor(path, os.O_RDONLY))
            second = resources.enter_context(map_file(path))
            store_and_sync(second, 4, b"BBBB")
            store_and_sync(first, 0, b"AAAA")
        content = read_file(other_path)
        check_promise(content == b"AAAABBBB", f"both msync(MS_SYNC) calls succeeded, but the file has {content!r}, expected b'AAAABBBB'")


run_case(check_mappings)
