#!/usr/bin/env python3
"""G15: a process exits while it has a lock file and the guarded file open. The lock ends before the save, so the next holder misses the write.

With --control it closes the guarded file first.
"""
from cluster import *

INCREMENT = """
import fcntl, os, sys
fcntl.lockf(os.open(sys.argv[1] + ".lock", os.O_RDWR), fcntl.LOCK_EX)
descriptor = os.open(sys.argv[1], os.O_RDWR)
os.pwrite(descriptor, bytes([os.read(descriptor, 1)[0] + 1]) + os.urandom(200_000), 0)
if sys.argv[2] == "True": os.close(descriptor)
"""


def check_increments(path, other_path):
    write_file(path, b"\0")
    write_file(path + ".lock", b"")
    processes = [subprocess.Popen([sys.executable, "-c", INCREMENT, target, str(IS_CONTROL)]) for target in [path, other_path] * 6]
    assert [process.wait() for process in processes] == [0] * 12
    counter = read_file(path)[0]
    check_promise(counter == 12, f"12 increments under a lock gave {counter}")


run_file_cases(globals())
