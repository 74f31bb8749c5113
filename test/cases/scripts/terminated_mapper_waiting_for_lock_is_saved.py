#!/usr/bin/env python3
# Expected to fail.
"""F6, G11: SIGTERM ends a fork that has stored to half of its parent's mapping and waits for a multiprocessing Lock.
The parent's close saves the partial file. With --control the fork waits in sleep."""
import contextlib, multiprocessing
from mapping_helpers import *


def check_terminated_mapper(path, other_path):
    def store_half():
        mapping.write(b"n" * (SIZE // 2))
        time.sleep(60) if IS_CONTROL else lock.acquire()

    context = multiprocessing.get_context("fork")
    lock = context.Lock()
    write_file(path, b"o" * SIZE)
    with lock, contextlib.suppress(OSError), open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        writer = context.Process(target=store_half, daemon=True)
        writer.start()
        assert wait_until(lambda: mapping[:1] == b"n", 30)
        writer.join(0.5)
        writer.terminate()
        writer.join()
    check_promise(read_file(other_path) == b"o" * SIZE, "the partial file replaced the previous version")


run_file_cases(globals())
