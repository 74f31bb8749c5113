#!/usr/bin/env python3
"""C2: `exec` exits with 1 and reports a denied open or rename of a directory, although that call succeeded.

With --control the directories are searchable, and the rename uses no symbolic link."""
from cluster import *
from clients_helpers import WITHOUT_KEY
from limits_helpers import NEAR_SITES

MODE, OUTPUT = ("755", "shots/render") if IS_CONTROL else ("644", "out")
TASKS = ["ls listable", f"mkdir -m {MODE} work/d; rm -r work/d", f"mkdir {OUTPUT}/render; mv {OUTPUT}/render {OUTPUT}/v001"]


def check_tasks():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster:
        root, failures = cluster.get_mount("lon"), []
        subprocess.run(f"umask 0; mkdir -m {MODE} listable; mkdir -m 755 shots; mkdir work shots/render; ln -s shots/render out", shell=True, check=True, cwd=root)
        for task in TASKS:
            result = cluster.run_cli("exec", "--mount", root, "--", "sh", "-ec", task + "; echo done", check=False, cwd=root, **WITHOUT_KEY)
            assert "done" in result.stdout, result.stderr
            if result.returncode != 0:
                failures.append(f"`{task}`: {result.stderr.strip()}")
        check_promise(not failures, "exec failed a task without a denied call: " + "; ".join(failures))


run_case(check_tasks)
