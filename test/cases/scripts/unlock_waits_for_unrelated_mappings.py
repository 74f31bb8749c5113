#!/usr/bin/env python3
"""F18, F19: an unlock takes seconds, and blocks the next holder, while unrelated files are mapped and closed, or left open in a daemon. Nothing changes them.

With --control the mapped files' descriptors stay open, and the daemon's are write-only.
"""
from concurrent.futures import ThreadPoolExecutor
from mapping_helpers import *

MAX_UNLOCK_SECONDS = 1
# These apply to the fastest of several unlocks, because the bug delays each one and a busy machine only some.
MAX_FASTEST_DAEMON_SECONDS, MAX_FASTEST_MAPPINGS_SECONDS = 5, 0.5


def create_files(path, file_count):
    paths = [f"{path}.{index}" for index in range(file_count)]
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda path: write_file(path, bytes(SIZE)), paths))
    return paths


def map_file(path):
    descriptor = os.open(path, os.O_RDWR)
    address = libc.mmap(None, SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
    if not IS_CONTROL:
        os.close(descriptor)
    return address


def measure_unlock(path, run_locked=lambda: None):
    with open(path, "w") as lock:
        fcntl.lockf(lock, fcntl.LOCK_EX)
        run_locked()
        start_time = time.monotonic()
        fcntl.lockf(lock, fcntl.LOCK_UN)
        return time.monotonic() - start_time


def check_daemon(path, other_path):
    paths, (read_end, write_end) = create_files(path, 30), os.pipe()

    def start_daemon():
        if os.fork() == 0:
            for data_path in paths:
                os.open(data_path, os.O_WRONLY if IS_CONTROL else os.O_RDWR)
            if os.fork() == 0:
                os.close(write_end)
                os.read(read_end, 1)
            os._exit(0)
        os.wait()

    durations = [measure_unlock(path, start_daemon) for _ in range(3)]
    os.close(write_end)
    check_promise(max(durations) < 15 * MAX_UNLOCK_SECONDS and min(durations) < MAX_FASTEST_DAEMON_SECONDS,
                  f"the unlocks took {durations} s, each after a daemon had opened 30 other files")


def check_own_mappings(path, other_path):
    addresses = list(map(map_file, create_files(path, 900)))
    duration = min(measure_unlock(path) for _ in range(10))
    is_within_limit = duration < MAX_UNLOCK_SECONDS and poll_until(lambda: measure_unlock(path) < MAX_FASTEST_MAPPINGS_SECONDS, 30)
    for address in addresses:
        libc.munmap(address, SIZE)
    check_promise(is_within_limit, f"each unlock took at least {duration:.1f} s with 900 other files mapped")


run_file_cases(globals())
