#!/usr/bin/env python3
"""B4, G13, F7: the background save of stores after close replaces a save that followed their munmap, if the mount learns of it first.

A second, unused mapping delays the kernel's RELEASE, as a stall of the mount would. --control omits it."""
from mapping_helpers import *


def store_and_unmap(address):
    ctypes.memset(address, ord("m"), SIZE)
    libc.munmap(address, SIZE)


def check_later_save(path, other_path):
    write_file(path, bytes(SIZE))
    address, *unused_addresses = map_and_close(path, 1 if IS_CONTROL else 2)
    store_and_unmap(address)
    time.sleep(0.5)  # On older kernels munmap does not wait for the mount.
    write_file(other_path, b"later")
    for address in unused_addresses:
        libc.munmap(address, SIZE)
    check_promise(not poll_until(lambda: read_file(other_path) != b"later", 2), "earlier stores replaced a confirmed save")


def check_earlier_save(path, other_path):
    write_file(path, bytes(SIZE))
    [address] = map_and_close(path, 1)
    write_file(other_path, b"earlier")
    store_and_unmap(address)
    check_promise(poll_until(lambda: read_file(other_path) == b"m" * SIZE, 20), "stores that followed another mount's save were not saved")


run_file_cases(globals())
