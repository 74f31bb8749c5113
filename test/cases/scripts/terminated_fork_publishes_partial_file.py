#!/usr/bin/env python3
"""F6: SIGTERM ends a fork that does nothing but write a file that its parent has opened. The parent's close can save the partial file.

With --control the signal is SIGKILL."""
import contextlib, signal
from cluster import *

RUN_COUNT, MAX_SECONDS = 100, 30


def is_partial_file_saved(path, other_path, reports_progress=False):
    with contextlib.suppress(OSError), open(path, "wb", buffering=0) as file:
        if (writer := os.fork()) == 0:
            try:
                while True:
                    file.write(b"scanline")
                    while reports_progress and file.tell() > 80:
                        with open(os.devnull, "wb") as progress:
                            progress.write(b"progress")
            finally:
                os._exit(1)
        wait_until(lambda: os.fstat(file.fileno()).st_size > 80, 30, 0.01)
        os.kill(writer, signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
        assert os.WIFSIGNALED(os.waitpid(writer, 0)[1])
    return read_file(other_path) != b"previous frame"


def check_terminated_writer(path, other_path):
    write_file(path, b"previous frame")
    deadline = time.monotonic() + MAX_SECONDS
    for index in range(RUN_COUNT):
        if time.monotonic() > deadline:
            break
        check_promise(not is_partial_file_saved(path, other_path), f"the partial file replaced the previous version in run {index + 1}")


def check_progress_elsewhere(path, other_path):
    write_file(path, b"previous frame")
    for _ in range(3):
        check_promise(not is_partial_file_saved(path, other_path, reports_progress=True), "the partial file replaced the previous version")


run_file_cases(globals())
