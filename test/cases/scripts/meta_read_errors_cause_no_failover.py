#!/usr/bin/env python3
# Expected to fail.
"""G16: if one meta follower's disk returns read errors, its mounts get EIO instead of asking another node.

strace makes pread of that node's namespace tables fail with EIO, as bad sectors do. The node keeps running and
`status` reports no problem. The control kills the node instead. The script needs strace and root.
"""
import glob, json, os, signal, subprocess, time
from concurrent.futures import ThreadPoolExecutor
from cluster import *
from meta_helpers import *

FILE_COUNT, MOUNT_COUNT = 200, 6


def check_failover():
    with Cluster(mount_count=MOUNT_COUNT, sites=["lon", "mum"], round_trip_ms=dict(lon=dict(mum=10, bucket=10), mum=dict(bucket=10))) as cluster:
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda index: write_file(f"{cluster.get_mount('lon')}/{index}", os.urandom(4000)), range(FILE_COUNT)))
        node = "lon-meta-3" if get_leader(cluster, "lon") == "lon-meta-2" else "lon-meta-2"
        os.kill(cluster.list_nodes()[node]["pid"], signal.SIGTERM)  # The restart empties its block cache.
        assert wait_until(lambda: cluster.list_nodes()[node]["state"] != "running", 20, 0.5)
        cluster.run_dev("start", node)
        time.sleep(10)  # Mounts return to their home replica.

        tracer = None
        if IS_CONTROL:
            cluster.run_dev("kill", node)
        else:
            tables = glob.glob(cluster.get_data_directory(node) + "/group/state-*/*.sst")
            assert tables
            options = ["-fqq", "-o/dev/null", "-etrace=pread64", "-einject=pread64:error=EIO", *("-P" + table for table in tables)]
            tracer = subprocess.Popen(["strace", *options, f"-p{cluster.list_nodes()[node]['pid']}"])
        try:
            paths = [f"{cluster.get_mount('lon', 1 + mount)}/{index}" for mount in range(MOUNT_COUNT) for index in range(0, FILE_COUNT, 10)]
            error_counts = []
            for _ in range(3):
                time.sleep(5)
                error_counts.append(sum(call_timed(read_file, path)[0] is not None for path in paths))
            problems = json.loads(cluster.run_cli("status", "--json", check=False).stdout)["problems"]
        finally:
            if tracer:
                tracer.terminate()
                tracer.wait()
        check_promise(not any(error_counts), f"{error_counts} of {len(paths)} reads failed in three passes 5 s apart; problems in status: {problems}")


run_case(check_failover)
