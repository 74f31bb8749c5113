#!/usr/bin/env python3
# Expected to fail.
"""F26: a listing is limited by entry count and not by bytes, so files within the xattr limits break their directory.

With 400 files of 256 KiB of xattrs, `ls -l` and `shotfs cp`, `owner` and `rm` fail, and so do concurrent opens of
an unrelated file on that mount, with EFBIG. The control gives the files 4 KiB of xattrs.
"""
import os, subprocess, threading, time
from concurrent.futures import ThreadPoolExecutor
from cluster import *
from meta_helpers import *

FILE_COUNT = 400
VALUE_SIZE = 1024 if IS_CONTROL else 65500


def create_file(path):
    with open(path, "wb") as file:
        for index in range(4):
            os.setxattr(file.fileno(), f"user.{index}", b"a" * VALUE_SIZE)


def check_large_listing():
    with Cluster(sites=["lon", "mum"], round_trip_ms=dict(lon=dict(mum=80, bucket=90), mum=dict(bucket=200))) as cluster:
        writer, reader = cluster.get_mount("lon"), cluster.get_mount("lon", 2)
        os.mkdir(writer + "/assets")
        write_file(writer + "/texture", b"texture")
        os.link(writer + "/texture", writer + "/texture.link")  # Never delegated, so each open sends a lookup.
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(create_file, [f"{writer}/assets/{index:04}" for index in range(FILE_COUNT)]))
        time.sleep(6)  # A scan preloads only files that are unchanged for 5 s.

        read_errors, is_finished = [], threading.Event()

        def read_unrelated_file():
            while not is_finished.is_set():
                error, _ = call_timed(read_file, reader + "/texture")
                read_errors.extend([error] if error else [])

        threads = [threading.Thread(target=read_unrelated_file, daemon=True) for _ in range(4)]
        for thread in threads:
            thread.start()
        results = {"ls -l": subprocess.run(["ls", "-l", reader + "/assets"], capture_output=True, text=True, timeout=100)}
        is_finished.set()
        for thread in threads:
            thread.join()
        for verb, *arguments in (["cp", reader + "/copy"], ["owner", "mum"], ["rm"]):
            results["shotfs " + verb] = cluster.run_cli(verb, reader + "/assets", *arguments, check=False)
        failures = [f"{name}: {result.stderr.strip()[-70:]}" for name, result in results.items() if result.returncode or "too large" in result.stderr]
        if read_errors:
            failures.append(f"{len(read_errors)} opens of an unrelated file: {describe_error(read_errors[0])}")
        check_promise(not failures, "; ".join(failures))


run_case(check_large_listing)
