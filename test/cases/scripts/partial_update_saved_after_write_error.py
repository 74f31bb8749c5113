#!/usr/bin/env python3
# Expected to fail.
"""F22: after a write has failed with EIO in an outage, close still saves the other writes as a new version."""
import os, time
from cluster import *
from saves_helpers import *

SIZE = 200_000
NEW_HEADER = b"H" * 4096


def check_update():
    with Cluster(intra_site=True) as cluster:
        path, other_path = get_paths(cluster, "archive")
        write_file(other_path, b"." * SIZE)
        writer = start_child(f"""
            with open(path, "r+b", buffering=0) as file:
                wait_for_parent()
                file.write({NEW_HEADER!r})
                try:
                    os.pwrite(file.fileno(), b"new record", 100_000)  # The kernel must first read this page.
                except OSError as error:
                    print(error.strerror, end="")
                wait_for_parent()
        """, path)
        if not IS_CONTROL:
            cluster.run_dev("partition", "lon-mount-1")
        os.write(writer.stdin.fileno(), b"\n")
        write_error = writer.stdout.readline().decode().strip()
        cluster.run_dev("heal")
        time.sleep(5)
        finish_child(writer)
        content = read_file(other_path)
        check_promise(content.startswith(NEW_HEADER) == (b"new record" in content),
                      f"a write failed ({write_error}), but close saved the new header without the new record")


run_case(check_update)
