#!/usr/bin/env python3
"""C7: of two concurrent `shotfs cp` commands that merge into one tree, one fails with "exists" and skips the whole shared directory.

With --control they run one after the other."""
from cluster import *


def check_merge():
    with Cluster(mount_count=1) as cluster:
        owner_root, root = cluster.get_mount("lon"), cluster.get_mount("van")
        passes = ("beauty", "depth")
        for name in passes:
            os.makedirs(f"{owner_root}/{name}/v003")
            write_file(f"{owner_root}/{name}/v003/{name}.1001.exr", b"frame")
        for attempt in range(10):
            destination = f"{root}/publish{attempt}"
            os.mkdir(f"{owner_root}/publish{attempt}")
            cluster.run_cli("sync", root)
            processes = []
            for name in passes:
                processes.append(subprocess.Popen([BINARY, "cp", f"{root}/{name}/.", destination], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True))
                if IS_CONTROL:
                    processes[-1].wait()
            errors = [process.communicate()[1] for process in processes]
            check_promise(not any(errors), f"cp printed {errors}, and the destination has {os.listdir(destination + '/v003')}")


run_case(check_merge)
