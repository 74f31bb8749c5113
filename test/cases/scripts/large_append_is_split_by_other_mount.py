#!/usr/bin/env python3
# Expected to fail.
"""G14: a periodic save splits one O_APPEND write, and another mount's append lands inside it.

The kernel sends a write as several requests if it has over 1 MiB or over 256 buffers.
"""
import os, time
from cluster import *
from saves_helpers import *

FIELDS = [b"<"] + [b"a"] * 1000 + [b">\n"]
RECORD = b"".join(FIELDS)


def check_records():
    with Cluster() as cluster:
        path, other_path = get_paths(cluster, "results.log")
        write_file(path, b"")
        other_appender = start_child("""
            import select
            print(flush=True)
            while not select.select([sys.stdin], [], [], 0.2)[0]:
                with open(path, "ab") as file:
                    file.write(b"short line\\n")
        """, other_path)
        record_count, deadline = 0, time.monotonic() + 20
        with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as descriptor:
            while time.monotonic() < deadline and record_count < 100_000:
                if os.writev(descriptor, [RECORD] if IS_CONTROL else FIELDS) != len(RECORD):
                    raise RuntimeError("short write")
                record_count += 1
            os.fsync(descriptor)
        finish_child(other_appender)
        intact_count = read_file(other_path).count(RECORD)
        check_promise(intact_count == record_count, f"{record_count - intact_count} of {record_count} records, each appended by one call, are not intact")


run_case(check_records)
