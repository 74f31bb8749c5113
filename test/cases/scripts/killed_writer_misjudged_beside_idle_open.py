#!/usr/bin/env python3
# Expected to fail.
"""F6: with an idle O_RDWR open on the mount, a killed mmap writer's partial file is saved, and a killed appender's lines are not."""
import contextlib, os, time
from cluster import *
from saves_helpers import *

CASES = {
    "mapped": (b"old old\n", """
        descriptor = os.open(path, os.O_RDWR)
        mapping = mmap.mmap(descriptor, 0)
        mapping[:3] = b"NEW"
        wait_for_parent()
    """),
    "appended": (b"old old\nline\n", """
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
        os.write(descriptor, b"line\\n")
        wait_for_parent()
    """),
}


def check_killed_writers():
    with Cluster() as cluster:
        failures = []
        for name, (expected, source) in CASES.items():
            path, other_path = get_paths(cluster, name)
            write_file(path, b"old old\n")
            with contextlib.nullcontext() if IS_CONTROL else open_descriptor(path, os.O_RDWR):
                finish_child(start_child(source, path), kill=True)
            time.sleep(1)
            if (content := read_file(other_path)) != expected:
                failures.append(f"{name} has {content!r}, expected {expected!r}")
        check_promise(not failures, "; ".join(failures))


run_case(check_killed_writers)
