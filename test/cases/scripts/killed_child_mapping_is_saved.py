#!/usr/bin/env python3
"""F6, G11: the stores of a killed child to an inherited mapping are saved by its parent's close."""
import mmap, multiprocessing, os, signal
from cluster import *


def check_killed_mapping(path, other_path):
    write_file(path, b"o" * 8192)
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 8192)
    child_pid = os.fork()
    if child_pid == 0:
        mapping[:4096] = b"n" * 4096
        if not IS_CONTROL:
            os.kill(os.getpid(), signal.SIGKILL)
        mapping[4096:] = b"n" * 4096
        os._exit(0)
    os.waitpid(child_pid, 0)
    try:
        mapping.close()
        os.close(descriptor)
    except OSError:
        pass
    check_promise(not poll_until(lambda: len(set(read_file(other_path))) > 1, 2), "a killed writer's half version is current")


def check_killed_idle_fork(path, other_path):
    """Its kill must not discard the parent's stores."""
    write_file(path, b"o" * 8192)
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 8192) as mapping:
        mapping[:] = b"n" * 8192
        child_pid = os.fork()
        if child_pid == 0:
            os.kill(os.getpid(), signal.SIGKILL)
        os.waitpid(child_pid, 0)
    check_promise(read_file(other_path) == b"n" * 8192, "the parent's stores were not saved")


def store_page(index):
    shared_mapping[index * 4096:(index + 1) * 4096] = b"n" * 4096


def check_terminated_pool(path, other_path):
    """The end of the block sends SIGTERM to workers that have finished their stores."""
    global shared_mapping
    write_file(path, b"o" * 4096 * 32)
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as shared_mapping, multiprocessing.get_context("fork").Pool(4) as pool:
        pool.map(store_page, range(32))
    check_promise(read_file(other_path) == b"n" * 4096 * 32, "the workers' stores were not saved")


run_file_cases(globals())
