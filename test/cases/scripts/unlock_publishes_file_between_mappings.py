#!/usr/bin/env python3
"""F6, G11: a writer keeps its descriptor open, maps one part of the file at a time, and is killed between two parts. The partial file has
become a version, because a process that only read it, and has an idle fork with a copy of that descriptor, released a lock on another file.

With --control that process takes no lock."""
import multiprocessing
from mapping_helpers import *

WRITER = f"""
import ctypes, os, sys
from mapping_helpers import libc, mmap
descriptor = os.open(sys.argv[1], os.O_RDWR)
print(flush=True)
sys.stdin.readline()
address = libc.mmap(None, {SIZE // 2}, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
ctypes.memset(address, ord("n"), {SIZE // 2})
libc.munmap(address, {SIZE // 2})
print(flush=True)
sys.stdin.readline()
"""


def check_unmapped_part(path, other_path):
    write_file(path, b"o" * SIZE)
    writer = subprocess.Popen([sys.executable, "-B", "-c", WRITER, path], cwd=sys.path[0], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    assert writer.stdout.readline()
    context = multiprocessing.get_context("fork")
    has_unlocked, must_exit = context.Event(), context.Event()

    def run_viewer():
        with open(path + "-unrelated", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_UN if IS_CONTROL else fcntl.LOCK_EX)
            with open(path, "r+b"):
                context.Process(target=must_exit.wait).start()
            writer.stdin.write(b"\n")
            assert writer.stdout.readline()
            fcntl.flock(lock, fcntl.LOCK_UN)
        has_unlocked.set()
        must_exit.wait()

    viewer = context.Process(target=run_viewer)
    viewer.start()
    try:
        assert has_unlocked.wait(60)
    finally:
        writer.kill()
        writer.wait()
        must_exit.set()
        viewer.join()
    time.sleep(1)
    content = read_file(other_path)
    check_promise(content == b"o" * SIZE, f"the other mount reads {content.count(b'n')} new and {content.count(b'o')} old bytes")


run_file_cases(globals())
