#!/usr/bin/env python3
"""F15, F9: at a cut-off site, an append to a log that follows fallocate waits for save_timeout, and it and all later writes fail.

--control omits fallocate.
"""
from cluster import *
from event_helpers import wait_for_reconnection


def check_append():
    with Cluster(mount_count=1) as cluster:
        path, failed_steps = cluster.get_mount("lon") + "/task.log", []
        write_file(path, b"start\n")
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)

        def run_step(name, step):
            try:
                step()
            except OSError as error:
                failed_steps.append(f"{name}: {error}")

        cluster.run_dev("partition", "lon")
        if not IS_CONTROL:
            os.posix_fallocate(descriptor, 0, 99)
        run_step("write in the outage", lambda: os.write(descriptor, b"during\n"))
        if not IS_CONTROL:
            run_step("fallocate after an append", lambda: os.posix_fallocate(descriptor, 0, 200))
        cluster.run_dev("heal")
        wait_for_reconnection(cluster)
        run_step("write after the outage", lambda: os.write(descriptor, b"after\n"))
        run_step("close", lambda: os.close(descriptor))
        check_promise(not failed_steps, "; ".join(failed_steps))
        expected = b"start\nduring\n" if IS_CONTROL else (b"start\n".ljust(99, b"\0") + b"during\n").ljust(200, b"\0")
        check_promise(read_file(path) == expected + b"after\n", f"the log has {read_file(path)}")


run_case(check_append)
