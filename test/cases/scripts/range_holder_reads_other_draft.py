#!/usr/bin/env python3
"""G15, G4, F3: a range holder's new read-only open shares the outdated draft of another process on its mount.

With --control that process has no unsaved range.
"""
import contextlib, fcntl, mmap, struct
from cluster import *

OTHER_HOLDER = """
import fcntl, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 8192)
os.pwrite(descriptor, b"x", 8192)
if sys.argv[2] == "True": os.close(descriptor)
print(flush=True)
sys.stdin.read()
"""


@contextlib.contextmanager
def lock_counter(descriptor):
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 1, 0))
    yield
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", fcntl.F_UNLCK, 0, 0, 1, 0))


def increment_counter(path):
    with open(path, "r+b", buffering=0) as file, lock_counter(file):
        os.pwrite(file.fileno(), bytes([file.read(1)[0] + 1]), 0)


@contextlib.contextmanager
def open_two_drafts(path, other_path):
    """Yields a descriptor of path, whose counter is 1."""
    write_file(path, bytes(12288))
    with open(path, "r+b", buffering=0) as file:
        increment_counter(other_path)
        with subprocess.Popen([sys.executable, "-c", OTHER_HOLDER, path, str(IS_CONTROL)], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
            holder.stdout.readline()
            yield file.fileno()


def check_lost_update(path, other_path):
    with open_two_drafts(path, other_path) as descriptor:
        increment_counter(other_path)
        with lock_counter(descriptor):
            os.pwrite(descriptor, bytes([read_file(path)[0] + 1]), 0)
    counter = read_file(other_path)[0]
    check_promise(counter == 3, f"3 increments under a lock gave {counter}")


def check_own_unlock(path, other_path):
    with open_two_drafts(path, other_path) as descriptor:
        with lock_counter(descriptor):
            os.pwrite(descriptor, b"\2", 0)
        counters = read_file(other_path)[0], read_file(path)[0]
    check_promise(counters == (2, 2), f"after an unlock saved 2, another mount and then the writer opened {counters}")


def check_own_store(path, other_path):
    with open_two_drafts(path, other_path) as descriptor, lock_counter(descriptor), mmap.mmap(descriptor, 4096) as mapping:
        mapping[0] = 2
        counter = read_file(path)[0]
    check_promise(counter == 2, f"the holder stored 2 to its mapping, and its next open read {counter}")


run_file_cases(globals())
