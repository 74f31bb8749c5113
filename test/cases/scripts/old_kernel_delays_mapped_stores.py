#!/usr/bin/env python3
"""F2, G2: before Linux 6.16 a mapped page counts as clean while its WRITE is still queued, so munmap and rename do not wait for it.

--control queues no other pages before it.
"""
from mapping_helpers import *

QUEUED_PAGE_COUNT, SYNC_FILE_RANGE_WRITE = 2000, 2


def start_writeback(file):
    libc.sync_file_range(file.fileno(), ctypes.c_long(0), ctypes.c_long(0), SYNC_FILE_RANGE_WRITE)


def queue_pages(file):
    file.truncate(2 * QUEUED_PAGE_COUNT * mmap.PAGESIZE)
    mapping = mmap.mmap(file.fileno(), 0)
    if not IS_CONTROL:
        mapping[::2 * mmap.PAGESIZE] = b"x" * QUEUED_PAGE_COUNT  # Each page needs its own request.
    start_writeback(file)
    return mapping


def run_rename(root, other_root):
    os.mkdir(root + "/directory")
    write_file(root + "/temporary", b"old")
    with open(root + "/temporary", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping, open(root + "/queue1", "w+b") as other:
        mapping[:] = b"new"
        with queue_pages(other):
            start_writeback(file)
            os.rename(root + "/temporary", root + "/directory/../published")  # With this path it holds the directory lock.
            return read_file(other_root + "/published") != b"new" and "a rename published the file without its stores"


def run_munmap(root, other_root):
    write_file(root + "/unmapped", b"o" * SIZE)
    [address] = map_and_close(root + "/unmapped")
    ctypes.memset(address, ord("n"), SIZE)
    with open(root + "/queue2", "w+b") as other, queue_pages(other):
        libc.munmap(address, SIZE)
        write_file(other_root + "/unmapped", b"later")
    return poll_until(lambda: read_file(other_root + "/unmapped") != b"later", 3) and "a background save replaced a version from after munmap"


def check_stores():
    with Cluster(sites=["lon"], round_trip_ms=dict(lon=dict(bucket=2)), meta_nodes=1) as cluster:
        violations = [run(cluster.get_mount("lon"), cluster.get_mount("lon", 2)) for run in (run_rename, run_munmap)]
        check_promise(not any(violations), "; ".join(filter(None, violations)))


run_case(check_stores)
