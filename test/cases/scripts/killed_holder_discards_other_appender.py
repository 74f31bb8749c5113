#!/usr/bin/env python3
"""G15: the kill of a lock's holder fails another process's appender, which shares an open file with the holder's unused descriptor.

With --control the holder has no such descriptor.
"""
from cluster import *

HOLDER = """
import fcntl, os, sys
path, has_second_open = sys.argv[1], sys.argv[2] == "True"
if has_second_open:
    os.open(path, os.O_WRONLY | os.O_APPEND)
print(flush=True); input()
locker = os.open(path, os.O_RDWR)
fcntl.flock(locker, fcntl.LOCK_EX)
os.pwrite(locker, b"X", 0)
print(flush=True); input()
"""


def write_after_kill(path, other_path, mode, expected):
    write_file(path, b"1\n")
    try:
        with open(path, mode, buffering=0) as survivor:
            with subprocess.Popen([sys.executable, "-c", HOLDER, path, str(not IS_CONTROL)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as holder:
                holder.stdout.readline()
                write_file(other_path, b"2\n", os.O_APPEND)
                holder.stdin.write(b"\n")
                holder.stdout.readline()
                holder.kill()
                holder.wait()
            survivor.seek(2)
            survivor.write(b"3\n")
    except OSError as error:
        raise Violation(f"the surviving writer got {error!r}")
    content = read_file(other_path)
    check_promise(content == expected, f"the saved content is {content}, expected {expected}")


def check_later_append(path, other_path):
    write_after_kill(path, other_path, "ab", b"1\n2\n3\n")


def check_later_overwrite(path, other_path):
    """Its save must not include the killed holder's byte."""
    write_after_kill(path, other_path, "r+b", b"1\n3\n")


if __name__ == "__main__":
    run_file_cases(globals())
