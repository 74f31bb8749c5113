#!/usr/bin/env python3
"""F6, G11: SIGTERM ends a fork that has written half of its parent's file and waits for a multiprocessing Lock or Event. There is
no pool or queue, but the parent's close saves the partial file. With --control the fork waits in sleep."""
import contextlib, multiprocessing
from cluster import *

CONTEXT = multiprocessing.get_context("fork")


def terminate_writer(path, other_path, wait):
    def write_frame():
        file.write(b"first half,")
        time.sleep(60) if IS_CONTROL else wait()
        file.write(b"second half")

    write_file(path, b"previous frame")
    with contextlib.suppress(OSError), open(path, "wb", buffering=0) as file:
        writer = CONTEXT.Process(target=write_frame, daemon=True)
        writer.start()
        wait_until(lambda: os.fstat(file.fileno()).st_size > 0, 30)
        writer.join(0.5)
        writer.terminate()
        writer.join()
    content = read_file(other_path)
    check_promise(content == b"previous frame", f"the other mount reads {content!r}")


def check_lock(path, other_path):
    lock = CONTEXT.Lock()
    with lock:
        terminate_writer(path, other_path, lock.acquire)


def check_event(path, other_path):
    terminate_writer(path, other_path, CONTEXT.Event().wait)


run_file_cases(globals())
