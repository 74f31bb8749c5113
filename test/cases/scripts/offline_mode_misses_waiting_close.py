#!/usr/bin/env python3
"""O10: in offline mode, saves in the site's own directories succeed. A close that is waiting when the mode begins
waits on until save_timeout and fails. --control starts the close after the command.
"""
from concurrent.futures import ThreadPoolExecutor
from cluster import *
from failpoint_helpers import FailpointCluster


def save_frame():
    with FailpointCluster(mount_count=1) as cluster, ThreadPoolExecutor() as pool:
        arguments = write_file, cluster.get_mount("lon") + "/frame.exr", os.urandom(1 << 20)
        cluster.run_dev("partition", "lon")
        time.sleep(4)
        save = None
        if not IS_CONTROL:
            with cluster.create_failpoint("lon-mount-1", "before-store") as failpoint:
                save = pool.submit(*arguments)
                failpoint.wait_until_held()
        time.sleep(1)  # The released close now waits for another site.
        wait_until(lambda: cluster.run_cli("site", "offline", "lon", check=False).returncode == 0, 10)
        start = time.monotonic()
        error = (save or pool.submit(*arguments)).exception()
        check_promise(not error, f"the close failed {time.monotonic() - start:.0f} s after offline mode began: {error}")


run_case(save_frame)
