#!/usr/bin/env python3
"""B4, G13, F7: the background save of stores after close replaces a save that followed their munmap, if the mount learns of it first.

A second, unused mapping delays the kernel's RELEASE, as a stall of the mount would. --control omits it."""
import ctypes, mmap
from cluster import *

SIZE = 4096
libc = ctypes.CDLL(None)
libc.mmap.restype, libc.mmap.argtypes = ctypes.c_void_p, [ctypes.c_void_p, ctypes.c_size_t] + [ctypes.c_int] * 3 + [ctypes.c_long]
libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]


def map_and_close(path, mapping_count):
    write_file(path, bytes(SIZE))
    with open(path, "r+b") as file:
        return [libc.mmap(None, SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), 0) for _ in range(mapping_count)]


def store_and_unmap(address):
    ctypes.memset(address, ord("m"), SIZE)
    libc.munmap(address, SIZE)


def check_later_save(path, other_path):
    address, *unused_addresses = map_and_close(path, 1 if IS_CONTROL else 2)
    store_and_unmap(address)
    time.sleep(0.5)  # On older kernels munmap does not wait for the mount.
    write_file(other_path, b"later")
    for address in unused_addresses:
        libc.munmap(address, SIZE)
    check_promise(not wait_until(lambda: read_file(other_path) != b"later", 2), "earlier stores replaced a confirmed save")


def check_earlier_save(path, other_path):
    [address] = map_and_close(path, 1)
    write_file(other_path, b"earlier")
    store_and_unmap(address)
    check_promise(wait_until(lambda: read_file(other_path) == b"m" * SIZE, 20), "stores that followed another mount's save were not saved")


run_file_cases(globals())
