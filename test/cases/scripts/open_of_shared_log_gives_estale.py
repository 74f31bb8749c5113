#!/usr/bin/env python3
"""B15, G7: in an outage, open(2) of a log that several mounts append to gives ESTALE instead of success or EIO.

The mount has an unsaved append, and another site's append arrives while the open waits to save it. --control omits the partition.
"""
import errno, threading
from cluster import *


def check_open():
    with Cluster(mount_count=1) as cluster:
        path, other_path = (cluster.get_mount(site) + "/events.txt" for site in ("van", "lon"))
        write_file(other_path, b"first\n")
        cluster.run_cli("sync", cluster.get_mount("van"))
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
        try:
            os.write(descriptor, b"unsaved\n")
            write_file(other_path, b"second\n", os.O_APPEND)
            cluster.run_cli("sync", cluster.get_mount("van"))
            if not IS_CONTROL:
                cluster.run_dev("partition", "van", "--one-way")
            appender = threading.Timer(0.3, write_file, (other_path, b"third\n", os.O_APPEND))
            appender.start()
            start_time = time.monotonic()
            try:
                second_descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
            except OSError as error:
                check_promise(error.errno == errno.EIO, f"open gave {errno.errorcode[error.errno]} after {time.monotonic() - start_time:.1f} s")
            else:
                cluster.run_dev("heal")
                os.close(second_descriptor)
            appender.join()
        finally:
            cluster.run_dev("heal")
            os.close(descriptor)


run_case(check_open)
