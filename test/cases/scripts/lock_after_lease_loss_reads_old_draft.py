#!/usr/bin/env python3
# Expected to fail.
"""G15, F19, F21: after a mount has lost its lease, a new and valid lock on it shows the previous holder's draft, and its save undoes other mounts' updates.

A holds the lock and has written, when its mount is paused for 36 s. Another mount updates the file meanwhile.
Then B, on the first mount, locks, reads, writes and unlocks. --control lets A unlock before the pause.
"""
import contextlib, fcntl, os
from cluster import *
from history_helpers import *


def lock_and_read(descriptor):
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    return os.pread(descriptor, 100, 0)


def update_file(path, suffix):
    descriptor = os.open(path, os.O_RDWR)
    os.pwrite(descriptor, lock_and_read(descriptor) + suffix, 0)
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    os.close(descriptor)


def check_locked_updates():
    with Cluster() as cluster, Process() as first, Process() as second:
        path, other_path = cluster.get_mount("lon") + "/list", cluster.get_mount("lon", 2) + "/list"
        write_file(path, b"start,")
        first_descriptor, second_descriptor = (process.run_call(os.open, path, os.O_RDWR) for process in (first, second))
        first.run_call(os.pwrite, first_descriptor, first.run_call(lock_and_read, first_descriptor) + b"A,", 0)
        if IS_CONTROL:
            first.run_call(fcntl.flock, first_descriptor, fcntl.LOCK_UN)
        cluster.run_dev("pause", "lon-mount-1")
        try:
            time.sleep(36)
            update_file(other_path, b"other,")
        finally:
            cluster.run_dev("resume", "lon-mount-1")
        try:
            content = second.run_call(lock_and_read, second_descriptor)
            with contextlib.suppress(OSError):  # EIO: A has lost its lock.
                first.run_call(fcntl.flock, first_descriptor, fcntl.LOCK_UN)
            second.run_call(os.pwrite, second_descriptor, content + b"B,", 0)
            second.run_call(fcntl.flock, second_descriptor, fcntl.LOCK_UN)
            second.run_call(os.close, second_descriptor)
        except OSError as error:
            return f"B got an error: {error}"
        final_content = read_file(other_path)
        check_promise(b"other," in final_content, f"B read {content!r} under its lock and all its calls succeeded; the file is {final_content!r}, without the other mount's saved update")


run_case(check_locked_updates)
