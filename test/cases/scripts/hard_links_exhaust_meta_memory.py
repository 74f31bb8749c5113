#!/usr/bin/env python3
# Expected to fail.
"""F26: within the limits on depth, name length and links, one user's hard links cost the meta leaders over 1 GiB of memory."""
import os
from cluster import *
from access_helpers import *

DIRECTORY_DEPTH = 1000
LINK_COUNT = 3000
MEMORY_LIMIT_MIB = 1024


def enter_new_chain(path, name):
    for next_name in [path] + [name] * DIRECTORY_DEPTH:
        os.mkdir(next_name)
        os.chdir(next_name)


def create_links(directory):
    os.mkdir(directory)
    write_file(directory + "/file", b"content")
    for index in range(LINK_COUNT):
        (os.symlink if IS_CONTROL else os.link)(directory + "/file", f"{directory}/{index}")


def get_peak_memory_mib(pid):
    return int(read_file(f"/proc/{pid}/status").split(b"VmHWM:")[1].split()[0]) >> 10


def check_deep_hard_links():
    topology = dict(sites=["lon", "van"], round_trip_ms=dict(lon=dict(van=2, bucket=2), van=dict(bucket=2)), meta_nodes=1, volume_nodes=2)
    with Cluster(mount_count=1, **topology) as cluster, UserProcess(BOB_UID) as bob:
        mount = cluster.get_mount("lon")
        pid_by_name = {name: node["pid"] for name, node in cluster.list_nodes().items() if "-meta-" in name}
        get_memory_by_name = lambda: {name: get_peak_memory_mib(pid) for name, pid in pid_by_name.items()}
        bob.run_call(create_links, mount + "/links")
        if bob.try_call(enter_new_chain, mount + "/deep", "d" * 255):
            return "the long path was refused"
        memory_before = get_memory_by_name()
        bob.try_call(os.rename, mount + "/links", "links")
        bob.try_call(os.link, "links/file", "links/last")
        is_exceeded = wait_until(lambda: max(get_memory_by_name().values()) > MEMORY_LIMIT_MIB, 40, interval=0.1)
        message = f"with {LINK_COUNT} links at depth {DIRECTORY_DEPTH + 2}, the meta nodes' peak memory in MiB went from {memory_before} to {get_memory_by_name()}"
        for name in pid_by_name:  # This bounds the memory that the script causes.
            cluster.run_dev("kill", name)
        check_promise(not is_exceeded, message)
        return message


run_case(check_deep_hard_links)
