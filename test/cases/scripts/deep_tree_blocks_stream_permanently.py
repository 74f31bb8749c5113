#!/usr/bin/env python3
# Expected to fail.
"""F26, G5, G2: directory moves bypass the depth limit, and one call in such a tree blocks its site's stream permanently.

An unprivileged user nests 33,280 directories by moving chains of 128 below each other. A link(2) across a residency
boundary there is refused, and the refusal is recorded with both paths. That record exceeds the 64 MiB message limit,
so it and all later records never leave the site. The control builds 4 chains, which is within the depth limit.
"""
import multiprocessing, os, time
from concurrent.futures import ThreadPoolExecutor
from cluster import *
from meta_helpers import *

CHAIN_DEPTH = 128
CHAIN_COUNT = 4 if IS_CONTROL else 260
LONG_NAME = b"\xff" * 255
USER_ID = 4242


def create_chain(path):
    os.mkdir(path)
    os.close(open_chain_end(path, os.mkdir))


def open_chain_end(path, create_directory=lambda *_, **__: None):
    descriptor = os.open(path, os.O_PATH)
    for _ in range(CHAIN_DEPTH):
        create_directory(LONG_NAME, dir_fd=descriptor)
        parent, descriptor = descriptor, os.open(LONG_NAME, os.O_PATH, dir_fd=descriptor)
        os.close(parent)
    return descriptor


def run_user(mount, other_mount):
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(create_chain, [f"{mount}/{index}" for index in range(CHAIN_COUNT)]))
    deepest = open_chain_end(other_mount + "/0")
    os.mkdir("embargo", dir_fd=deepest)
    os.close(os.open("file", os.O_WRONLY | os.O_CREAT, dir_fd=deepest))
    for index in range(1, CHAIN_COUNT):
        chain_end = open_chain_end(f"{mount}/{index}")
        error, _ = call_timed(lambda: os.rename(f"{mount}/{index - 1}", "next", dst_dir_fd=chain_end))
        os.close(chain_end)
        if error:
            print(f"move {index} was refused: {describe_error(error)}")
            break
    error, _ = call_timed(lambda: os.link("file", "embargo/file", src_dir_fd=deepest, dst_dir_fd=deepest))
    print("link across the residency boundary:", describe_error(error))


def check_stream():
    with Cluster(meta_nodes=1, round_trip_ms=dict(lon=dict(van=10, mum=10, bucket=10), van=dict(mum=10, bucket=10), mum=dict(bucket=10))) as cluster:
        lon, van = cluster.get_mount("lon"), cluster.get_mount("van")
        cluster.apply_policy([dict(match="/**/embargo/**", confine_to=["lon", "van"])])
        user = multiprocessing.Process(target=run_user, args=(lon, cluster.get_mount("lon", 2)))
        user.start()
        user.join()
        assert user.exitcode == 0
        first_error, _ = call_timed(write_file, lon + "/before-restart", b"frame")
        cluster.run_dev("kill", "lon")
        cluster.run_dev("start", "lon")
        time.sleep(5)
        error, duration = call_timed(write_file, lon + "/after-restart", b"frame")
        is_visible = wait_until(lambda: os.path.exists(van + "/before-restart"), 10)
        check_promise(
            not first_error and not error and is_visible,
            f"a save at lon gave '{describe_error(first_error)}', and after a restart of the site '{describe_error(error)}' "
            f"in {duration:.0f} s; lon's changes reach van: {is_visible}",
        )


run_case(check_stream)
