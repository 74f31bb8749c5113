#!/usr/bin/env python3
"""B4, G13: the background save of stores after close replaces a save that began after their process had exited.

A task at van maps a file of lon, closes it, stores and exits. The next task at lon then overwrites the file, with fsync.
--control calls msync before the exit."""
from cluster import *

RUN_COUNT = 5
TASK = f"""import ctypes, mmap, os, sys
libc = ctypes.CDLL(None)
libc.mmap.restype, libc.mmap.argtypes = ctypes.c_void_p, [ctypes.c_void_p, ctypes.c_size_t] + [ctypes.c_int] * 3 + [ctypes.c_long]
descriptor = os.open(sys.argv[1], os.O_RDWR)
size = os.fstat(descriptor).st_size
address = libc.mmap(None, size, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
os.close(descriptor)
ctypes.memmove(address, b"old" + os.urandom(size - 3), size)
if {IS_CONTROL}:
    libc.msync(ctypes.c_void_p(address), ctypes.c_size_t(size), 4)
libc.munmap(ctypes.c_void_p(address), ctypes.c_size_t(size))
os._exit(0)"""


def check_background_save():
    with Cluster(mount_count=1) as cluster:
        lost_count = 0
        for index in range(RUN_COUNT):
            path, other_path = (f"{cluster.get_mount(site)}/cache{index}.bin" for site in ("van", "lon"))
            write_file(other_path, bytes(2_000_000))
            cluster.run_cli("sync", cluster.get_mount("van"))
            subprocess.run([sys.executable, "-c", TASK, path], check=True)
            write_file(other_path, b"new", sync=True)
            lost_count += poll_until(lambda: read_file(other_path) != b"new", 3)
        check_promise(lost_count == 0, f"in {lost_count} of {RUN_COUNT} runs the stores of the ended task replaced the later, confirmed save")


run_case(check_background_save)
