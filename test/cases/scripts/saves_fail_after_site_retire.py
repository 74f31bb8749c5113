#!/usr/bin/env python3
"""G16, O8: `site retire --force` of a running site makes closes fail at a healthy site, in its own directory."""
import threading
from operator_helpers import *


def check_saves():
    with Cluster(mount_count=1, sites=["lon", "van"], round_trip_ms=dict(lon=dict(van=10, bucket=90), van=dict(bucket=90))) as cluster:
        root, stopped, errors = cluster.get_mount("lon"), threading.Event(), []

        def save_frames(index):
            while not stopped.is_set():
                try:
                    write_frames(f"{root}/shot{index}", 1, size=100_000, prefix=str(time.monotonic_ns()))
                except OSError as error:
                    errors.append(error.strerror)

        writers = [threading.Thread(target=save_frames, args=[index]) for index in range(4)]
        for writer in writers:
            writer.start()
        try:
            time.sleep(2)
            if not IS_CONTROL:
                cluster.run_cli("site", "retire", "van", "--heir", "lon", "--force")
            time.sleep(4)
        finally:
            stopped.set()
            for writer in writers:
                writer.join()
        causes = [line for line in read_file(cluster.directory + "/logs/lon-mount-1.log").decode().splitlines() if "error=" in line]
        check_promise(not errors, f"{len(errors)} closes at lon failed ({set(errors)}): {causes[:1]}")


run_case(check_saves)
