#!/usr/bin/env python3
# Expected to fail.
"""F19, G16: in a healthy cluster, a read under a lock hangs and gives EIO if this mount shrank the file and another then grew it."""
import concurrent.futures, fcntl, os, time
from cluster import *
from saves_helpers import *


def replace_content(descriptor, content):
    """Returns the previous content."""
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    try:
        previous = os.pread(descriptor, 4096, 0)
        os.pwrite(descriptor, content, 0)
        os.ftruncate(descriptor, len(content))
        return previous
    finally:
        fcntl.flock(descriptor, fcntl.LOCK_UN)


def check_locked_read():
    with Cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        path, other_path = get_paths(cluster, "queue.json")
        write_file(path, b"[1001, 1002]")
        with open_descriptor(path, os.O_RDWR) as descriptor, open_descriptor(other_path, os.O_RDWR) as other_descriptor:
            replace_content(descriptor, b"[1002, 1003]" if IS_CONTROL else b"[1002]")
            replace_content(other_descriptor, b"[1002, 1003, 1004]")
            start_time = time.monotonic()
            error = executor.submit(replace_content, descriptor, b"[]").exception()  # Any other thread or process.
        check_promise(error is None, f"the read under the lock failed after {time.monotonic() - start_time:.0f} s: {error}")


run_case(check_locked_read)
