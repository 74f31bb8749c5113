#!/usr/bin/env python3
"""F18, G16 (known bug 21): in a healthy cluster, rmdir gives EBUSY while another call on the mount changes a name in the directory.

The rmdir is its thread's first change after another mount's chmod of the parent, which --control omits.
"""
import errno, threading
from cluster import *


def check_rmdir():
    with Cluster() as cluster:
        for attempt in range(5):
            os.makedirs(f"{cluster.get_mount('mum')}/shot{attempt}/frames")
            cluster.run_cli("sync", cluster.get_mount("van"))
            parent = f"{cluster.get_mount('van')}/shot{attempt}"
            descriptor = os.open(parent, os.O_PATH)
            creator = threading.Thread(target=os.mkdir, args=[parent + "/frames/beauty"])
            if not IS_CONTROL:
                os.chmod(f"{cluster.get_mount('van', 2)}/shot{attempt}", 0o775)
            creator.start()
            time.sleep(0.08)  # The mkdir takes one round trip of 250 ms.
            try:
                os.rmdir("frames", dir_fd=descriptor)
            except OSError as error:
                check_promise(error.errno == errno.ENOTEMPTY, f"rmdir gave {error}, expected success or ENOTEMPTY")
            finally:
                creator.join()
                os.close(descriptor)


run_case(check_rmdir)
