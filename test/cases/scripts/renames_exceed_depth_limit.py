#!/usr/bin/env python3
# Expected to fail.
"""F26: renames let an ordinary user exceed the depth limit, and the meta nodes of every site then use memory in proportion to the depth."""
import errno, os
from cluster import *
from access_helpers import *

LONG_NAME = "d" * 255
CHAIN_DEPTH = 64
CHAINS_PER_GROUP = 16
GROUP_COUNT = 16
MEMORY_LIMIT_MIB = 1024


def create_chain(path):
    os.mkdir(path)
    os.chdir(path)
    for _ in range(CHAIN_DEPTH):
        os.mkdir(LONG_NAME)
        os.chdir(LONG_NAME)
    os.chdir("/")


def nest_chains(paths):
    """Moves each chain to the end of the next. Both names of every rename are at a depth below 70."""
    for inner_path, outer_path in zip(paths, paths[1:]):
        os.chdir(outer_path)
        for _ in range(CHAIN_DEPTH // 8):
            os.chdir("/".join([LONG_NAME] * 8))
        os.rename(inner_path, "x")
    os.chdir("/")


def copy_tree(source, destination):
    run_cli_as_user(BOB_UID, "cp", source, destination).check_returncode()


def get_peak_memory_mib(pid):
    return int(read_file(f"/proc/{pid}/status").split(b"VmHWM:")[1].split()[0]) >> 10


def check_nested_chains():
    topology = dict(sites=["lon", "van"], round_trip_ms=dict(lon=dict(van=2, bucket=2), van=dict(bucket=2)), meta_nodes=1, volume_nodes=2)
    with Cluster(mount_count=1, **topology) as cluster, UserProcess(BOB_UID) as bob:
        directory = cluster.get_mount("lon") + "/bob"
        pid_by_name = {name: node["pid"] for name, node in cluster.list_nodes().items() if "-meta-" in name}
        get_memory_by_name = lambda: {name: get_peak_memory_mib(pid) for name, pid in pid_by_name.items()}
        bob.run_call(os.makedirs, directory + "/0")
        bob.run_call(create_chain, directory + "/0/0")
        for index in range(1, CHAINS_PER_GROUP):
            copy_tree(directory + "/0/0", f"{directory}/0/{index}")
        for index in range(1, GROUP_COUNT):
            copy_tree(directory + "/0", f"{directory}/{index}")
        paths = [f"{directory}/{group}/{index}" for group in range(GROUP_COUNT) for index in range(CHAINS_PER_GROUP)]
        if IS_CONTROL:
            paths = paths[:15]
        memory_before = get_memory_by_name()
        try:
            bob.run_call(nest_chains, paths)
        except OSError as error:
            if error.errno != errno.ENAMETOOLONG:
                raise
            return "a rename past the depth limit was refused"
        is_exceeded = wait_until(lambda: min(get_memory_by_name().values()) > MEMORY_LIMIT_MIB, 40, interval=0.2)
        message = f"at depth {len(paths) * (CHAIN_DEPTH + 1) + 2}, the meta nodes' peak memory in MiB went from {memory_before} to {get_memory_by_name()}"
        check_promise(not is_exceeded, message)
        return message


run_case(check_nested_chains)
