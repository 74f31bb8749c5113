#!/usr/bin/env python3
# Expected to fail.
"""F2: a process with a write lease (F_SETLEASE) on an O_RDWR descriptor is killed by SIGIO in its own close.

--control takes no lease.
"""
from cluster import *

JOB = f"""
import fcntl, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
if not {IS_CONTROL}:
    fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
os.write(descriptor, b"new")
os.close(descriptor)
"""


def check_lease(path, _):
    exit_code = subprocess.run([sys.executable, "-c", JOB, path]).returncode
    check_promise(exit_code == 0, f"the only user of the file ended with {exit_code}")


run_file_cases(globals())
