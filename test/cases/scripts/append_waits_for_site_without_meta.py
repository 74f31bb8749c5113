#!/usr/bin/env python3
"""G8: while a third holder site has restarted its volumes but not its meta node, a 5-byte append waits beyond save_timeout.

With --control that site keeps running."""
from storage_helpers import *


def check_append():
    with Cluster(mount_count=1, meta_nodes=1) as cluster:
        path = cluster.get_mount("lon") + "/cache.bin"
        cluster.apply_policy([dict(match="/**", place_on=["van", "mum"])])
        write_file(path, os.urandom(8 * MEBIBYTE))
        wait_until(lambda: {"van", "mum"} <= set(list_locations(cluster, path)), 40, 0.5)
        time.sleep(2)
        if not IS_CONTROL:
            cluster.run_dev("kill", "mum")
            for index in (1, 2, 3):
                cluster.run_dev("start", f"mum-volume-{index}", timeout=15)
            time.sleep(6)
        error, duration = time_call(write_file, path, b"line\n", os.O_APPEND)
        check_promise(error is None and duration < 30, f"the append took {duration:.1f} s, with error {error}")
        return f"the append took {duration:.1f} s"


run_case(check_append)
