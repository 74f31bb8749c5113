#!/usr/bin/env python3
"""G15, F2, F20: a range's holder sets a mapped byte and sets it back. If another lock moves the file meanwhile, the second store is undone.

With --control the other mount saves nothing, so no lock moves the file.
"""
import multiprocessing
from mapping_helpers import *

DURATION = 20


def toggle_flag(path, other_path, has_started, must_stop, results):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), SIZE) as mapping:
        lock_range(file, 0, 8)
        has_started.set()
        value, store_count = 0, 0
        while mapping[0] == value and not must_stop.value:
            value, store_count = 1 - value, store_count + 1
            mapping[0] = value
            time.sleep(0.0001)
        must_stop.value = 1
        mapping.flush()
        results.put((value, read_file(other_path)[0], store_count))


def check_stores():
    with Cluster(sites=["lon"], round_trip_ms=dict(lon=dict(bucket=2)), meta_nodes=1) as cluster:
        path, other_path = (cluster.get_mount("lon", index) + "/records" for index in (1, 2))
        write_file(path, bytes(SIZE))
        context = multiprocessing.get_context("fork")
        has_started, must_stop, results = context.Event(), context.RawValue("b"), context.Queue()
        holder = context.Process(target=toggle_flag, args=(path, other_path, has_started, must_stop, results))
        holder.start()
        has_started.wait()
        offset, deadline = SIZE, time.monotonic() + DURATION
        with open(path, "r+b") as reader, open(other_path, "r+b") as writer:
            while not must_stop.value and time.monotonic() < deadline:
                if not IS_CONTROL:  # The other mount adds a record under its own range lock.
                    fcntl.lockf(writer, fcntl.LOCK_EX, 8, offset)
                    os.pwrite(writer.fileno(), b"a record", offset)
                    fcntl.lockf(writer, fcntl.LOCK_UN, 8, offset)
                fcntl.lockf(reader, fcntl.LOCK_EX, 8, offset)
                fcntl.lockf(reader, fcntl.LOCK_UN, 8, offset)
                offset += 8
            must_stop.value = 1
            expected, saved, store_count = results.get(timeout=60)
        holder.join()
        summary = f"{store_count} stores and {(offset - SIZE) // 8} locks"
        check_promise(saved == expected, f"the holder stored {expected} and msync succeeded, but the file has {saved}, after {summary}")
        return summary


run_case(check_stores)
