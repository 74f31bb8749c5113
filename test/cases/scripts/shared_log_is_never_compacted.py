#!/usr/bin/env python3
"""F26, G14 (known bug 22): past 1 MiB, each append to a log that two mounts write stays a chunk of its own.

A version has at most 524,288 chunks, so a log of 100-byte lines stops near 53 MB. The script shows the growth, not the limit.
The control appends the same bytes at once."""
from operator_helpers import *

APPEND_COUNT = 300


def check_compaction():
    with Cluster(mount_count=2, sites=["lon"], round_trip_ms=dict(lon=dict(bucket=2))) as cluster:
        cluster.apply_policy([dict(match="/**", keep_versions=0)])
        paths, line = [cluster.get_mount("lon", index) + "/farm.log" for index in (1, 2)], b"y" * 99 + b"\n"
        for _ in range(16):
            write_file(paths[0], b"x" * 65536, os.O_APPEND)
        for index, data in enumerate([line * APPEND_COUNT] if IS_CONTROL else [line] * APPEND_COUNT):
            write_file(paths[index % 2], data, os.O_APPEND)

        def count_chunks():
            return sum(len(names) for parent, _, names in os.walk(cluster.get_data_directory("bucket") + "/objects") if "/chunks-v2/" in parent)

        check_promise(poll_until(lambda: count_chunks() < APPEND_COUNT / 2, 15, 1), f"the log has {count_chunks()} chunks after {APPEND_COUNT} appends of 100 bytes")


run_case(check_compaction)
