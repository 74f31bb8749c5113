#!/usr/bin/env python3
"""G11, F5, F6: the RELEASE of a closed descriptor that held a shared flock saves the next writer's unfinished file.

--control unlocks before the close, so that RELEASE needs no round trip.
"""
import fcntl
from cluster import *
from saves_helpers import *

OLD_FRAME = b"o" * 200_000


def check_late_release():
    with Cluster() as cluster:
        os.mkdir(cluster.get_mount("van") + "/shot")
        write_file(cluster.get_mount("van") + "/shot/frame.exr", OLD_FRAME)
        cluster.run_cli("sync", cluster.get_mount("lon"))
        path, other_path = get_paths(cluster, "shot/frame.exr")
        writer = start_child("""
            wait_for_parent()
            descriptor = os.open(path, os.O_WRONLY)
            os.ftruncate(descriptor, 0)
            os.write(descriptor, b"n" * 1000)
            wait_for_parent()
        """, path)
        descriptor = os.open(path, os.O_RDWR)
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        if IS_CONTROL:
            fcntl.flock(descriptor, fcntl.LOCK_UN)
        os.close(descriptor)
        time.sleep(0.03)  # The unlock takes one round trip of 160 ms.
        writer.stdin.write(b"\n")
        writer.stdin.flush()
        writer.stdout.readline()
        time.sleep(2)
        content_during_write = read_file(other_path)
        finish_child(writer, kill=True)
        time.sleep(1)
        content = read_file(other_path)
        check_promise(content_during_write == content == OLD_FRAME,
                      f"another mount read {len(content_during_write)} bytes during the write and {len(content)} after the writer was killed, expected {len(OLD_FRAME)}")


run_case(check_late_release)
