#!/usr/bin/env python3
"""G2, G12: an open with O_CREAT and without O_TRUNC, during its own mount's distant rename or link onto that name, gets an empty file.
A write of one byte then replaces all the saved content. With --control the open follows the rename or link."""
from concurrent.futures import ThreadPoolExecutor
from cluster import *
from failpoint_helpers import FailpointCluster, start_create_during_change


def check_concurrent_creates():
    violations = []
    with FailpointCluster(mount_count=1, meta_nodes=1, volume_nodes=2) as cluster, ThreadPoolExecutor() as pool:
        for publish, flags, expected in ((os.rename, 0, b"Published"), (os.link, 0, b"Published"), (os.rename, os.O_APPEND, b"publishedP")):
            path = f"{cluster.get_mount('van')}/{publish.__name__}-{flags}"
            write_file(path + ".source", b"published")
            publication, save = start_create_during_change(
                cluster, "van-mount-1", pool, lambda: publish(path + ".source", path), lambda: write_file(path, b"P", flags=flags), IS_CONTROL)
            publication.result()
            save.result()
            checked_path = path + ".source" if publish is os.link else path
            content = read_file(checked_path)
            if content not in (expected, b"published"):
                violations.append(f"after {publish.__name__}, {os.path.basename(checked_path)} has {content!r} instead of {expected!r}")
    check_promise(not violations, "; ".join(violations))


run_case(check_concurrent_creates)
