#!/usr/bin/env python3
"""G15: the concurrent appends of a lock holder's threads skip its mirrors, where they would stall. Its next overwrite must keep every line.

The durations are not checked. With --control the appends are sequential.
"""
import fcntl
from concurrent.futures import ThreadPoolExecutor
from cluster import *

LINE_COUNT = 30


def append_lines(file, lines):
    for line in lines:
        file.write(line)


def append_and_overwrite(path, other_path, mode):
    batches = [[b"%s %d\n" % (name, index) for index in range(LINE_COUNT)] for name in (b"first", b"second")]
    write_file(path, b"count=0\n")
    with open(path, mode, buffering=0) as first:
        write_file(other_path, b"remote\n", os.O_APPEND)
        with open(path, mode, buffering=0) as second, ThreadPoolExecutor(1 if IS_CONTROL else 2) as pool:
            fcntl.flock(first, fcntl.LOCK_EX)
            list(pool.map(append_lines, [first, second], batches))
            fcntl.fcntl(first, fcntl.F_SETFL, 0)  # Clears O_APPEND.
            os.pwrite(first.fileno(), b"count=1", 0)
            second.write(b"last\n")
    actual = read_file(other_path).splitlines(keepends=True)
    expected = [b"count=1\n", b"remote\n", *batches[0], *batches[1], b"last\n"]
    check_promise(sorted(actual) == sorted(expected), f"the file has {len(actual)} lines, expected {len(expected)}: {actual}")


def check_write_only(path, other_path):
    append_and_overwrite(path, other_path, "ab")


def check_read_write(path, other_path):
    append_and_overwrite(path, other_path, "a+b")


if __name__ == "__main__":
    run_file_cases(globals())
