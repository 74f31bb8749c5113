#!/usr/bin/env python3
# Expected to fail.
"""A5: a short `watch --match` glob from an ordinary user keeps a meta node's processor busy for good, even after the command has ended."""
import os, subprocess, time
from cluster import *
from access_helpers import *


def get_meta_cpu_seconds(cluster):
    fields = [read_file(f"/proc/{node['pid']}/stat").split() for name, node in cluster.list_nodes().items() if name.startswith("lon-meta")]
    return sum(int(values[13]) + int(values[14]) for values in fields) / os.sysconf("SC_CLK_TCK")


def check_watch_pattern():
    with Cluster(mount_count=1) as cluster, UserProcess(BOB_UID) as bob:
        directory = cluster.get_mount("lon") + "/bob"
        bob.run_call(os.mkdir, directory)
        pattern = "{,}" * (2 if IS_CONTROL else 60) + "manifest.json"
        watch = subprocess.Popen([BINARY, "watch", directory, "--json", "--match", pattern], user=BOB_UID, group=SHARED_GID, extra_groups=[],
                                 env={}, cwd="/", stdout=subprocess.PIPE)
        watch.stdout.readline()  # The first checkpoint, or the end of a refused command.
        bob.run_call(write_file, directory + "/frame.exr", b"pixels")
        time.sleep(1)
        watch.kill()
        watch.wait()
        time.sleep(10)
        start_seconds = get_meta_cpu_seconds(cluster)
        time.sleep(10)
        used_seconds = get_meta_cpu_seconds(cluster) - start_seconds
        message = f"from 10 s to 20 s after the watch was killed, the idle site's meta nodes used {used_seconds:.1f} s of CPU"
        check_promise(used_seconds < 3, message)
        return message


run_case(check_watch_pattern)
