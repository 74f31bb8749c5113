#!/usr/bin/env python3
"""F6, G11: a writer that keeps its descriptor open is killed halfway through its stores. The partial file has become
a version, because a process that stored nothing released a lock on another file.

With --control that process releases no lock.
"""
import multiprocessing
from mapping_helpers import *

WRITER = f"""
import mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
sys.stdin.readline()
mapping = mmap.mmap(descriptor, {SIZE // 2})
mapping.write(b"n" * {SIZE // 2})
print(flush=True)
sys.stdin.readline()
"""


def start_writer(path):
    return subprocess.Popen([sys.executable, "-c", WRITER, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)


def unlock_after_stores(writer, path):
    writer.stdin.write(b"\n")
    writer.stdout.readline()
    if not IS_CONTROL:
        with open(path + "-unrelated", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            fcntl.flock(lock, fcntl.LOCK_UN)


def kill_and_compare(writer, other_path):
    writer.kill()
    writer.wait()
    time.sleep(1)
    content = read_file(other_path)
    check_promise(content == b"o" * SIZE, f"the other mount reads {content.count(b'n')} new and {content.count(b'o')} old bytes")


def check_read_only_mapping(path, other_path):
    write_file(path, b"o" * SIZE)
    writer = start_writer(path)
    context = multiprocessing.get_context("fork")
    has_unlocked, must_exit = context.Event(), context.Event()

    def run_viewer():
        with open(path, "r+b") as file:
            libc.mmap(None, SIZE, mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), 0)
        unlock_after_stores(writer, path)
        has_unlocked.set()
        must_exit.wait()

    context.Process(target=run_viewer).start()
    try:
        assert has_unlocked.wait(60)
        kill_and_compare(writer, other_path)
    finally:
        must_exit.set()


def check_copy_in_idle_child(path, other_path):
    write_file(path, b"o" * SIZE)
    writer = start_writer(path)
    with open(path + "-unrelated", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_UN if IS_CONTROL else fcntl.LOCK_EX)
        with open(path, "r+b") as file:
            child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[file.fileno()])
        writer.stdin.write(b"\n")
        writer.stdout.readline()
        fcntl.flock(lock, fcntl.LOCK_UN)
    with child:
        kill_and_compare(writer, other_path)


run_file_cases(globals())
