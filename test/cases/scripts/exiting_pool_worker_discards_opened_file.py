#!/usr/bin/env python3
# Expected to fail.
"""B10: a Python job opens a file, its pool's workers write to it and finish every task, and `with Pool()` ends them. The file is discarded
if the signal reaches a worker before its exit or, for stores to a mapping, outside its queue's calls. That takes a busy machine.

With logging's filemode="w" the job still exits with 0. --control joins the workers first."""
from cluster import *
from daemon_workers import run_daemon_workers

RUN_COUNT, TASK_COUNT = 40, 20
JOB = f"""
import logging, multiprocessing, sys
logging.basicConfig(filename=sys.argv[1], filemode="w")
with multiprocessing.get_context("fork").Pool(4) as pool:
    pool.map(logging.warning, range({TASK_COUNT}))
    if {IS_CONTROL}:
        pool.close()
        pool.join()
"""


def check_reports():
    with Cluster(sites=["lon"], round_trip_ms=dict(lon=dict(bucket=2)), meta_nodes=1) as cluster:
        run_daemon_workers(cluster.get_mount("lon") + "/mapped", cluster.get_mount("lon", 2) + "/mapped", "exit")
        lost_count = 0
        for index in range(RUN_COUNT):
            subprocess.run([sys.executable, "-c", JOB, f"{cluster.get_mount('lon')}/report{index}.txt"], check=True)
            other_path = f"{cluster.get_mount('lon', 2)}/report{index}.txt"
            lost_count += not os.path.exists(other_path) or read_file(other_path).count(b"\n") != TASK_COUNT
        check_promise(not lost_count, f"{lost_count} of {RUN_COUNT} jobs exited with 0 and left no complete report")


run_case(check_reports)
