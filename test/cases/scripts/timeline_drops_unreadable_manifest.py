#!/usr/bin/env python3
# Expected to fail.
"""C19: the timeline example stores its cursor past a manifest that it could not read during an outage, and never shows that shot."""
import os, subprocess
from cluster import *
from clients_helpers import *


def check_timeline():
    with Cluster(mount_count=1) as cluster:
        root, output_path, cursor_path = cluster.get_mount("lon"), cluster.work_directory + "/output", cluster.work_directory + "/cursor"
        program = build_go_program(cluster, read_file(os.environ["SHOTFS_SOURCE"] + "/examples/timeline/main.go").decode())
        cluster.apply_policy([{"match": "/**", "place_on": ["mum"]}])  # No off-site copy goes to van.
        os.makedirs(f"{root}/shows/sh010")

        def run_timeline(condition, timeout):
            with open(output_path, "ab") as output:
                timeline = subprocess.Popen([program, "-site", "van", "-cursor-file", cursor_path, "/shows"], env=cluster.env, stdout=output)
            is_met = wait_until(condition, timeout)
            timeline.kill()
            timeline.wait()
            return is_met

        is_shown = lambda: b"sh010" in read_file(output_path)
        assert run_timeline(lambda: os.path.exists(cursor_path), 30)
        write_file(f"{root}/shows/sh010/manifest.json", json.dumps({"notes": "x" * 70_000}).encode())  # Too large to be inline.
        cluster.run_cli("sync", cluster.get_mount("van") + "/shows")
        if not IS_CONTROL:
            cluster.run_dev("partition", "van")
        run_timeline(is_shown, 15)
        cluster.run_dev("heal")
        check_promise(run_timeline(is_shown, 20), "after the outage and a restart, the timeline has still not shown sh010")


run_case(check_timeline)
