#!/usr/bin/env python3
"""P7, F6: a process opens, maps and closes a file, and is killed in the middle of its stores. The partial file becomes the current version.

With --control it keeps the descriptor open.
"""
# Expected to fail.
import signal
from mapping_helpers import *


def check_kill(path, other_path):
    write_file(path, b"o" * SIZE)
    if not (process := os.fork()):
        descriptor = os.open(path, os.O_RDWR)
        address = libc.mmap(None, SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
        if not IS_CONTROL:
            os.close(descriptor)
        ctypes.memset(address, ord("n"), SIZE // 2)
        os.kill(os.getpid(), signal.SIGKILL)
    os.waitpid(process, 0)
    check_promise(not poll_until(lambda: read_file(other_path) != b"o" * SIZE, 3), "another mount reads the partial file of a killed writer")


def check_kill_after_writeback(path, other_path):
    write_file(path, b"o" * SIZE)
    if not (process := os.fork()):
        address, _ = map_and_close(path, 2)
        ctypes.memset(address, ord("n"), SIZE // 2)
        libc.munmap(address, SIZE)  # This writes the pages back, as the kernel does after 30 s.
        time.sleep(1.5)
        os.kill(os.getpid(), signal.SIGKILL)
    os.waitid(os.P_PID, process, os.WEXITED | os.WNOWAIT)  # Before Linux 6.15 a reaped process shows no status.
    check_promise(not poll_until(lambda: read_file(other_path) != b"o" * SIZE, 3), "another mount reads the partial file of a killed writer")


def run_killed_fork(path, stored_size):
    """With a stored_size of zero, the parent stores instead of the fork."""
    write_file(path, b"o" * SIZE)
    [address] = map_and_close(path)
    if stored_size == 0:
        ctypes.memset(address, ord("n"), SIZE)
    if not (process := os.fork()):
        ctypes.memset(address, ord("n"), stored_size)
        os.kill(os.getpid(), signal.SIGKILL)
    os.waitpid(process, 0)
    libc.munmap(address, SIZE)


def check_killed_fork(path, other_path):
    run_killed_fork(path, SIZE // 2)
    check_promise(not poll_until(lambda: read_file(other_path) != b"o" * SIZE, 3), "another mount reads the partial file of a killed fork")


def check_killed_idle_fork(path, other_path):
    run_killed_fork(path, 0)
    check_promise(poll_until(lambda: read_file(other_path) == b"n" * SIZE, 20), "the parent's stores were not saved")


run_file_cases(globals())
