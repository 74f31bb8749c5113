#!/usr/bin/env python3
# Expected to fail.
"""G14: an O_APPEND write that coincides with another process's lock on its mount overwrites other mounts' saved appends."""
import fcntl, os, time
from cluster import *
from saves_helpers import *

ROUND_COUNT = 60


def check_appends():
    with Cluster() as cluster:
        path, other_path = get_paths(cluster, "events.txt")
        write_file(path, b"")
        appender = start_child("""
            import select
            descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
            print(flush=True)
            while not select.select([sys.stdin], [], [], 0.001)[0]:
                os.write(descriptor, b"mount 1 line\\n")
            os.close(descriptor)
        """, path)
        for index in range(ROUND_COUNT):
            write_file(other_path, b"mount 2 %04d\n" % index, os.O_APPEND, sync=True)
            with open(path, "rb") as reader:
                if not IS_CONTROL:
                    fcntl.flock(reader, fcntl.LOCK_SH)
                reader.read(100)
        finish_child(appender)
        line_count = read_file(other_path).count(b"mount 2")
        check_promise(line_count == ROUND_COUNT, f"mount 2 appended and fsynced {ROUND_COUNT} lines, but the file has {line_count} of them")


run_case(check_appends)
