#!/usr/bin/env python3
"""F3: a process appends, opens the file again and misses its own unsaved line, while its mount and others have several appenders.

It is a race. --control runs appenders on one mount only."""
import multiprocessing, random
from cluster import *

DURATION, PROCESS_COUNT = 25, 4


def count_misses(path):
    deadline, miss_count = time.monotonic() + DURATION, 0
    while time.monotonic() < deadline:
        with open(path, "ab", buffering=0) as log:
            for _ in range(random.choice([1, 1, 4, 12])):
                line = os.urandom(8).hex().encode() + b"\n"
                log.write(line)
                with open(path, "r+b", buffering=0) as reader:
                    miss_count += line not in reader.read()
                time.sleep(random.random() * 0.15)
    return miss_count


def check_reads():
    with Cluster() as cluster:
        mounts = [cluster.get_mount("lon")] + [cluster.get_mount("lon", 2), cluster.get_mount("van")] * (not IS_CONTROL)
        write_file(mounts[0] + "/records", b"")
        cluster.run_cli("sync", cluster.get_mount("van"))
        paths = [mount + "/records" for mount in mounts] * PROCESS_COUNT
        with multiprocessing.get_context("fork").Pool(len(paths)) as pool:
            miss_count = sum(pool.map(count_misses, paths, 1))
        check_promise(miss_count == 0, f"{miss_count} opens missed a line that their own process had appended")


run_case(check_reads)
