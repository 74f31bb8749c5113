#!/usr/bin/env python3
# Expected to fail.
"""G15: the holder of a lock file has closed and unmapped a counter, but its unlock saves nothing, so the next holder reads the old value.
That takes an idle child with a copy of the descriptor, and another process that has the counter open with O_RDWR. --control omits that process."""
from mapping_helpers import *

OPENER = "import sys; file = open(sys.argv[1], 'r+b'); print(flush=True); sys.stdin.read()"


def check_idle_opener(path, other_path):
    write_file(path, b"0" * SIZE)
    write_file(path + ".lock", b"")
    processes = []
    try:
        if not IS_CONTROL:
            processes.append(subprocess.Popen([sys.executable, "-c", OPENER, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            processes[0].stdout.readline()
        with open(path + ".lock", "r+b") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            with open(path, "r+b") as file:
                processes.append(subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[file.fileno()]))
                address = libc.mmap(None, SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), 0)
            ctypes.memset(address, ord("1"), 1)
            libc.munmap(address, SIZE)
            fcntl.flock(lock, fcntl.LOCK_UN)
        with open(other_path + ".lock", "r+b") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            value = read_file(other_path)[:1]
        check_promise(value == b"1", f"the next holder reads {value!r} instead of b'1'")
    finally:
        for process in processes:
            process.communicate()


run_file_cases(globals())
