#!/usr/bin/env python3
# Variant: --locks
"""B10, F18: while a read-only descriptor of a draft is being mapped, a writer that mixes pwrite and mapped stores in one page loses pwrites.

With --control the reader uses pread instead of mmap.
With --locks the pages are dropped by locks, which bring in another mount's writes to the last page."""
import fcntl, mmap
from cluster import *

PAGE_SIZE, PAGE_COUNT, HEADER_SIZE, TIME_LIMIT = 4096, 8, 8, 20
FILE_SIZE = PAGE_SIZE * PAGE_COUNT


def start_process(function):
    process_id = os.fork()
    if process_id == 0:
        try:
            function()
        finally:
            os._exit(0)
    return process_id


def list_lost_offsets(path, other_path):
    write_file(path, bytes(FILE_SIZE + PAGE_SIZE))
    descriptor = os.open(path, os.O_RDWR)
    mapping, is_finished = mmap.mmap(descriptor, FILE_SIZE), mmap.mmap(-1, 1)

    def store_headers():
        while not is_finished[0]:
            for offset in range(0, FILE_SIZE, PAGE_SIZE):
                mapping[offset] = 1

    def read_repeatedly():
        reader = os.open(path, os.O_RDONLY)
        while not is_finished[0]:
            if IS_CONTROL:
                os.pread(reader, FILE_SIZE, 0)
            else:
                mmap.mmap(reader, FILE_SIZE, mmap.MAP_PRIVATE, mmap.PROT_READ).close()

    def write_under_locks(locked_path, offset):
        locker = os.open(locked_path, os.O_RDWR)
        while not is_finished[0]:
            fcntl.lockf(locker, fcntl.LOCK_EX, 1, offset)
            if locked_path == other_path:
                os.pwrite(locker, os.urandom(1), offset)
            fcntl.lockf(locker, fcntl.LOCK_UN, 1, offset)

    triggers = [read_repeatedly]
    if "--locks" in sys.argv:
        fcntl.lockf(descriptor, fcntl.LOCK_EX, FILE_SIZE, 0)
        triggers = [lambda: write_under_locks(path, FILE_SIZE), lambda: write_under_locks(other_path, FILE_SIZE + 1)]
    process_ids = [start_process(function) for function in [store_headers, *triggers]]
    offsets = [offset for offset in range(0, FILE_SIZE, 8) if offset % PAGE_SIZE >= HEADER_SIZE]
    try:
        for offset in offsets:
            assert os.pwrite(descriptor, b"recorded", offset) == 8
    finally:
        is_finished[0] = 1
        for process_id in process_ids:
            os.waitpid(process_id, 0)
    mapping.close()
    os.fsync(descriptor)
    os.close(descriptor)
    content = read_file(other_path)
    return [offset for offset in offsets if content[offset:offset + 8] != b"recorded"]


def check_writes():
    with Cluster() as cluster:
        deadline, round_count = time.monotonic() + TIME_LIMIT, 0
        while time.monotonic() < deadline:
            round_count += 1
            lost_offsets = list_lost_offsets(f"{cluster.get_mount('lon')}/{round_count}", f"{cluster.get_mount('lon', 2)}/{round_count}")
            check_promise(not lost_offsets, f"in round {round_count}, the saved file lacks {len(lost_offsets)} successful pwrites, first at {lost_offsets[:5]}")
        return f"{round_count} rounds"


run_case(check_writes)
