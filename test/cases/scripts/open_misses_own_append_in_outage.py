#!/usr/bin/env python3
# Expected to fail.
"""F3: at a cut-off site, a new open lacks its mount's unsaved append if another mount has appended since. With --control there is no cut."""
from limits_helpers import *
from saves_helpers import get_paths


def check_open():
    with Cluster(**NEAR_SITES) as cluster:
        path, other_path = get_paths(cluster, "records")
        write_file(path, b"")
        with open(path, "ab", buffering=0) as file:
            file.write(b"own\n")
            write_file(other_path, b"other\n", os.O_APPEND)
            if not IS_CONTROL:
                cluster.run_dev("partition", "lon")
            content = read_in_subprocess(path, 60)
            cluster.run_dev("heal")
        check_promise(content == b"other\nown\n", f"the writer's mount read {content}")


run_case(check_open)
