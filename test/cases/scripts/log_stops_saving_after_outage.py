#!/usr/bin/env python3
# Expected to fail.
"""F15, E1: if a machine loses its network for 40 s just after an fsync of a log, no later line is ever saved."""
import time
from cluster import *
from saves_helpers import *


def check_log():
    with Cluster(intra_site=True) as cluster:
        path, other_path = get_paths(cluster, "task.log")
        job = start_child("""
            descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)  # job > task.log
            os.write(descriptor, b"earlier line\\n" * 10_000)
            wait_for_parent()
            os.fsync(descriptor)
            wait_for_parent()
            os.write(descriptor, b"during the outage\\n")
            wait_for_parent()
            os.write(descriptor, b"after the outage\\n")
            wait_for_parent()
        """, path)

        def advance_job():
            job.stdin.write(b"\n")
            job.stdin.flush()
            job.stdout.readline()

        advance_job()
        if not IS_CONTROL:
            cluster.run_dev("partition", "lon-mount-1")
        advance_job()
        time.sleep(40)
        cluster.run_dev("heal")
        time.sleep(5)
        advance_job()
        time.sleep(5)
        finish_child(job)
        cluster.run_cli("errors", cluster.get_mount("lon"), "--retry", check=False)
        ending = read_file(other_path)[-35:]
        check_promise(ending == b"during the outage\nafter the outage\n",
                      f"the job exited with {job.returncode}, 10 s after the outage, but its log ends with {ending!r}")


run_case(check_log)
