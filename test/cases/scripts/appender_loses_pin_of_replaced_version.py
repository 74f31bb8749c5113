#!/usr/bin/env python3
"""G11, G21: a descriptor with O_RDWR and O_APPEND can no longer read its content once it saves after another mount's overwrite.

--control does not append.
"""
from cluster import *
from history_helpers import *
from saves_helpers import get_paths

OLD_CONTENT, NEW_CONTENT = os.urandom(1 << 20), os.urandom(1 << 20)


def check_pin():
    with Cluster() as cluster, Process() as appender:
        cluster.apply_policy([dict(match="/**", keep_versions="0s")])
        path, other_path = get_paths(cluster, "journal")
        write_file(other_path, OLD_CONTENT)
        descriptor = appender.run_call(os.open, path, os.O_RDWR | os.O_APPEND)
        write_file(other_path, NEW_CONTENT)
        if not IS_CONTROL:
            appender.run_call(os.write, descriptor, b"record")
            appender.run_call(os.fsync, descriptor)
        time.sleep(40)  # Every site must apply the release before the chunk is deleted.
        try:
            content = appender.run_call(os.pread, descriptor, 4096, 0)
        except OSError as error:
            raise Violation(f"in a healthy cluster, pread gave {error}")
        check_promise(content in (OLD_CONTENT[:4096], NEW_CONTENT[:4096]), "pread returned the bytes of neither version")


run_case(check_pin)
