#!/usr/bin/env python3
# Expected to fail.
"""B4, G5: a frame whose close failed and was then retried hides every later render on its mount while any reader has it open."""
import contextlib, os, time
from cluster import *
from saves_helpers import *


def check_later_render():
    with Cluster() as cluster, contextlib.ExitStack() as descriptors:
        path, other_path = get_paths(cluster, "beauty.1001.exr")
        write_file(path, b"render 1")
        renderer = os.open(path, os.O_WRONLY | os.O_TRUNC)
        os.write(renderer, b"render 2")
        viewer = os.open(path, os.O_RDONLY)
        if not IS_CONTROL:
            cluster.run_dev("partition", "lon")
        with contextlib.suppress(OSError):
            os.close(renderer)
        cluster.run_dev("heal")
        if not wait_until(lambda: cluster.run_cli("errors", cluster.get_mount("lon"), check=False).returncode == 0, 60, 0.5):
            raise RuntimeError("the failed save was not retried within 60 s")
        descriptors.enter_context(open_descriptor(path, os.O_RDONLY))  # A later reader prolongs the effect.
        os.close(viewer)
        write_file(other_path, b"render 3")
        cluster.run_cli("sync", cluster.get_mount("lon"))
        time.sleep(6)
        content = read_file(path)
        check_promise(content == b"render 3", f"with no writer and no failed save left, a new open 6 s after render 3 reads {content!r}")


run_case(check_later_render)
