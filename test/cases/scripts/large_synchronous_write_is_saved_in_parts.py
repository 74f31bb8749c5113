#!/usr/bin/env python3
"""One call of pwritev2 with RWF_DSYNC, on a write-only descriptor of an empty file, was saved after each MiB."""
from cluster import *
import concurrent.futures

OLD_FRAME, NEW_FRAME = b"o" * 1000, b"n" * (16 << 20)


def check_write(path, other_path):
    with open(path, "wb") as file:
        file.write(OLD_FRAME)
    descriptor, sizes = os.open(path, os.O_TRUNC | (os.O_RDWR if IS_CONTROL else os.O_WRONLY)), set()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        write = executor.submit(os.pwritev, descriptor, [NEW_FRAME], 0, os.RWF_DSYNC)
        while not write.done():
            sizes.add(os.stat(other_path).st_size)
        assert write.result() == len(NEW_FRAME)
    os.close(descriptor)
    partial_sizes = sizes - {len(OLD_FRAME), len(NEW_FRAME)}
    check_promise(not partial_sizes, f"another mount saw the sizes {sorted(partial_sizes)} during one write of {len(NEW_FRAME)} bytes")


run_file_cases(globals())
