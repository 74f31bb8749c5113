#!/usr/bin/env python3
"""C2: `exec` exits with 0 while a descendant still has the task's log open, and has yet to write the last lines.

With --control the file is not live."""
from operator_helpers import *


def check_log():
    with Cluster(mount_count=2, meta_nodes=1, **TWO_SITES) as cluster:
        mount, name = cluster.get_mount("lon"), "task.txt" if IS_CONTROL else "task.log"
        task = f'exec > >(while read line; do echo "$(date +%T) $line"; done > {mount}/{name}); echo start; sleep 5; seq 500; echo finished'
        command = [cluster.binary, "exec", "--mount", mount, "--", "bash", "-c", task]
        exit_code = subprocess.run(command, env=cluster.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, timeout=90).returncode
        lines = read_file(f"{cluster.get_mount('lon', 2)}/{name}").splitlines()
        time.sleep(3)
        check_promise(exit_code != 0 or len(lines) == 502, f"exec exited with 0 when {len(lines)} of the log's 502 lines were saved")
        return f"exit code {exit_code}, {len(lines)} lines"


run_case(check_log)
