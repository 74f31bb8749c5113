#!/usr/bin/env python3
"""F2: a process with a write lease (F_SETLEASE) on an O_RDWR descriptor is killed by SIGIO in its own close.

--control takes no lease.
"""
from cluster import *

JOB = f"""
import fcntl, mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
if not {IS_CONTROL}:
    fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
os.write(descriptor, b"new")
if sys.argv[2:]:
    with mmap.mmap(descriptor, 3) as mapping:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        mapping[:] = b"NEW"
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        assert open(sys.argv[2]).read() == "NEW"
        mapping[:] = b"new"
os.close(descriptor)
"""


def check_lease(path, _):
    exit_code = subprocess.run([sys.executable, "-c", JOB, path]).returncode
    check_promise(exit_code == 0, f"the only user of the file ended with {exit_code}")


def check_lease_with_mapping_and_lock(path, other_path):
    exit_code = subprocess.run([sys.executable, "-c", JOB, path, other_path]).returncode
    check_promise(exit_code == 0 and read_file(other_path) == b"new", f"the job ended with {exit_code}, and the file has {read_file(other_path)}")


run_file_cases(globals())
