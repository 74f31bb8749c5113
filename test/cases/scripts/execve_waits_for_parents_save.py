#!/usr/bin/env python3
# Expected to fail.
"""G8: at a cut-off site, execve waits for save_timeout if the parent has just closed a file that the child inherited.

The descriptor has O_CLOEXEC, and the child never uses it. The close rule exempts such a copy, but the mount recognizes
execve only on kernels that close those descriptors after they replace the address space. Linux 7.3 closes them before.

--control: the parent closes the file after the child's execve.
"""
import contextlib, os, threading, time
from cluster import *

CALL_TIMEOUT = 10


def close_descriptor(descriptor):
    with contextlib.suppress(OSError):  # The save may fail during the outage.
        os.close(descriptor)


def check_execve():
    with Cluster(mount_count=1) as cluster:
        directory = cluster.get_mount("van") + "/shot"
        os.mkdir(directory)
        cluster.run_dev("partition", "van")
        descriptor = os.open(directory + "/frame", os.O_WRONLY | os.O_CREAT | os.O_CLOEXEC, 0o644)
        os.write(descriptor, b"frame\n")
        child_pid = os.fork()
        if child_pid == 0:
            time.sleep(0.5)
            os.execvp("true", ["true"])
        closer = threading.Timer(2 if IS_CONTROL else 0, close_descriptor, [descriptor])
        closer.start()
        start_time = time.monotonic()
        os.waitpid(child_pid, 0)
        duration = time.monotonic() - start_time
        cluster.run_dev("heal")
        closer.join()
        check_promise(duration < CALL_TIMEOUT, f"running `true` took {duration:.1f} s on Linux {os.uname().release}, expected less than {CALL_TIMEOUT} s")
        return f"running `true` took {duration:.1f} s"


run_case(check_execve)
