#!/usr/bin/env python3
"""G15, F19: a save moves the mount's other draft, whose dirty mapped page then restores the earlier bytes of the saver's locked range.

--control omits the stores to the mapping.
"""
import itertools, multiprocessing
from mapping_helpers import *


def store_values(mapping):
    for number in itertools.count():
        if not IS_CONTROL:
            mapping[0] = number % 256


def check_ranges():
    with Cluster(sites=["lon"], round_trip_ms=dict(lon=dict(bucket=2)), meta_nodes=1) as cluster:
        path, other_path = (cluster.get_mount("lon", index) + "/records" for index in (1, 2))
        write_file(path, bytes(8))
        with open(path, "r+b") as mapper:
            write_file(other_path, bytes(8))  # The next open gets a draft of its own.
            with open(path, "r+b") as saver, mmap.mmap(mapper.fileno(), 0) as mapping:
                lock_range(saver, 4, 4)
                lock_range(mapper, 0, 4)
                process = multiprocessing.get_context("fork").Process(target=store_values, args=(mapping,))
                process.start()
                try:
                    for number in range(30):
                        os.pwrite(saver.fileno(), b"%04d" % number, 4)
                        os.fsync(saver)
                        os.fsync(mapper)
                        value = read_file(other_path)[4:]
                        check_promise(value == b"%04d" % number, f"after the fsync of {number:04} the locked range has {value}")
                finally:
                    process.kill()
                    process.join()


run_case(check_ranges)
