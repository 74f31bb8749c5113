#!/usr/bin/env python3
# Variant: --rename
"""B1, G12: after an rmdir that races with another site's directory swap, the directory that was not removed is empty on that mount."""
import contextlib, os, sys, threading, time
from cluster import *
from names_helpers import exchange_names

ROUND_COUNT = 3


def check_lagging_rmdir():
    with Cluster() as cluster:
        owner, remote = cluster.get_mount("lon"), cluster.get_mount("van")
        for index in range(ROUND_COUNT):
            output, archive = f"/output{index}", f"/archive{index}"
            os.mkdir(owner + output)
            os.mkdir(owner + archive)
            os.mkdir(f"{owner}/replacement{index}")
            write_file(owner + output + "/frame", b"pixels")
            cluster.run_cli("sync", remote)
            descriptor = os.open(remote + output, os.O_RDONLY)  # A working directory has the same effect.
            swap = threading.Thread(target=exchange_names, args=(owner + output, owner + archive))
            swap.start()
            if IS_CONTROL:
                swap.join()
                cluster.run_cli("sync", remote)
            with contextlib.suppress(OSError):
                if "--rename" in sys.argv:
                    os.rename(f"{remote}/replacement{index}", remote + output)
                else:
                    os.rmdir(remote + output)
            swap.join()
            time.sleep(6)
            names, exists = os.listdir(remote + archive), os.path.exists(remote + archive + "/frame")
            open_names = os.listdir(descriptor)
            os.close(descriptor)
            check_promise(open_names == ["frame"], f"in round {index}, the open descriptor of the directory lists {open_names}")
            assert os.listdir(cluster.get_mount("van", 2) + archive) == ["frame"]
            check_promise(names == ["frame"] and exists,
                          f"in round {index}, listdir gives {names} and exists(frame) is {exists}; another mount of the site lists the frame")


run_case(check_lagging_rmdir)
