#!/usr/bin/env python3
"""F8, F22: a write waits for a chunk in an outage. If its process is killed it must end, and if it fails nothing may be saved."""
import os, time
from cluster import *
from saves_helpers import *
from event_helpers import wait_for_system_call, wait_until_writable

CONTENT = os.urandom(5 << 20)  # Two chunks.
WRITER_SOURCE = """
    descriptor = os.open(path, os.O_WRONLY)
    os.write(descriptor, b"header")
    wait_for_parent()
    try:
        os.pwrite(descriptor, b"record", 4 << 20)
    except OSError as error:
        print(error.strerror, end="")
    wait_for_parent()
"""


def check_writes():
    with Cluster(intra_site=True) as cluster:
        paths = [get_paths(cluster, name) for name in ("failed", "killed")]
        for _, other_path in paths:
            write_file(other_path, CONTENT)
        failing_writer, killed_writer = writers = [start_child(WRITER_SOURCE, path) for path, _ in paths]
        if not IS_CONTROL:
            cluster.run_dev("partition", "lon-mount-1")
        for writer in writers:
            os.write(writer.stdin.fileno(), b"\n")
        if not IS_CONTROL:
            wait_for_system_call(killed_writer.pid, "pwrite64")
        kill_time = time.monotonic()
        finish_child(killed_writer, kill=True)
        exit_seconds = time.monotonic() - kill_time
        write_error = failing_writer.stdout.readline().decode().strip()
        assert bool(write_error) != IS_CONTROL, f"the write gave {write_error!r}"
        cluster.run_dev("heal")
        wait_until_writable(cluster.get_mount("lon"))
        finish_child(failing_writer)
        check_promise(exit_seconds < 8, f"the killed writer ended after {exit_seconds:.1f} s")
        check_promise(read_file(paths[1][1]) == CONTENT, "the killed writer's header was saved")
        check_promise(IS_CONTROL or read_file(paths[0][1]) == CONTENT, f"a write failed ({write_error}), but close saved the header")


run_case(check_writes)
