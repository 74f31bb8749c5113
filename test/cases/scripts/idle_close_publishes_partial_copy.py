#!/usr/bin/env python3
# Expected to fail.
"""F5, G11, F6: `flock f true`, `9>>f` and `touch f` publish half of a file that is being written without O_TRUNC, as by cp or tar."""
import os, subprocess
from cluster import *
from saves_helpers import *

COMMANDS = ['flock "$0" true', ': 9>>"$0"', 'touch "$0"']


def check_idle_closes():
    with Cluster() as cluster:
        failures = []
        for index, command in enumerate(COMMANDS):
            path, other_path = get_paths(cluster, f"plate.{index}.exr")
            writer = start_child("""
                descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL)  # The flags of cp and tar for a new file.
                os.write(descriptor, b"first half")
                wait_for_parent()
            """, path)
            if not IS_CONTROL:
                subprocess.run(["bash", "-c", command, path], check=True, timeout=60)
            finish_child(writer, kill=True)
            if os.path.exists(other_path) and read_file(other_path):
                failures.append(f"after `{command}`: {read_file(other_path)!r}")
        check_promise(not failures, "another mount reads the killed writer's partial file " + "; ".join(failures))


run_case(check_idle_closes)
