#!/usr/bin/env python3
"""G16, F18: on a healthy mount, open(O_RDWR | O_CREAT) gives ESTALE while other processes rename onto the name and unlink it.

With --read-only it is open(O_RDONLY | O_CREAT), as in flock(1). With --control nothing is unlinked."""
# Variant: --read-only
import collections, multiprocessing
from storage_helpers import *

ACCESS_MODE, UNLINK_DELAY, DURATION, ROUND_TRIP, BUCKET_ROUND_TRIP, PUBLISHER_COUNT, REMOVER_COUNT, OPENER_COUNT = (
    (os.O_RDONLY, 0.002, 22, 2, 2, 5, 2, 12) if "--read-only" in sys.argv else (os.O_RDWR, 0.01, 15, 20, 10, 2, 1, 5))


def publish_file(path):
    write_file(f"{path}.{os.getpid()}", b"published")
    os.rename(f"{path}.{os.getpid()}", path)


def remove_file(path):
    time.sleep(UNLINK_DELAY)
    if not IS_CONTROL:
        os.unlink(path)


def open_file(path):
    os.close(os.open(path, ACCESS_MODE | os.O_CREAT))


def count_results(operation, path):
    counts, deadline = collections.Counter(), time.monotonic() + DURATION
    while time.monotonic() < deadline:
        counts[operation.__name__, time_call(operation, path)[0]] += 1
    return counts


def check_opens():
    round_trips = dict(lon=dict(van=ROUND_TRIP, bucket=BUCKET_ROUND_TRIP), van=dict(bucket=BUCKET_ROUND_TRIP))
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, sites=["lon", "van"], round_trip_ms=round_trips) as cluster:
        tasks = [(operation, cluster.get_mount("lon") + "/state") for operation in [publish_file] * PUBLISHER_COUNT + [remove_file] * REMOVER_COUNT + [open_file] * OPENER_COUNT]
        with multiprocessing.get_context("fork").Pool(len(tasks)) as pool:
            counts = sum(pool.starmap(count_results, tasks), collections.Counter())
        check_promise(not counts["open_file", "ESTALE"], f"{counts['open_file', 'ESTALE']} opens gave ESTALE, and {counts['open_file', None]} succeeded")
        return f"{counts['open_file', None]} opens succeeded"


run_case(check_opens)
