#!/usr/bin/env python3
# Expected to fail.
"""C9, C19: Client.Watch of a path through a symbolic link yields no change and no error, so the timeline example misses every new manifest."""
import os, subprocess
from cluster import *
from clients_helpers import *


def check_timeline():
    with Cluster(mount_count=1) as cluster:
        root, output_path = cluster.get_mount("lon"), cluster.work_directory + "/output"
        program = build_go_program(cluster, read_file(os.environ["SHOTFS_SOURCE"] + "/examples/timeline/main.go").decode())
        for shot in ("sh010", "sh020"):
            os.makedirs(f"{root}/projects/kestrel/{shot}")
        os.symlink("projects", f"{root}/shows")
        write_file(f"{root}/shows/kestrel/sh010/manifest.json", b"{}")
        watched = "/projects/kestrel" if IS_CONTROL else "/shows/kestrel"
        with open(output_path, "wb") as output:
            timeline = subprocess.Popen([program, "-site", "lon", "-cursor-file", cluster.work_directory + "/cursor", watched], env=cluster.env, stdout=output)
        try:
            assert wait_until(lambda: b"sh010" in read_file(output_path) or timeline.poll(), 30)
            write_file(f"{root}/shows/kestrel/sh020/manifest.json", b"{}")
            check_promise(wait_until(lambda: b"sh020" in read_file(output_path) or timeline.poll(), 15),
                          f"the timeline of {watched} found sh010 by its scan, but printed nothing within 15 s of the publish of sh020")
        finally:
            timeline.kill()


run_case(check_timeline)
