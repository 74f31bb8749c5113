#!/usr/bin/env python3
# Expected to fail.
"""O4, S3: two `node remove` commands that run at once both succeed, and leave a site of three volumes with one copy on one machine."""
from concurrent.futures import ThreadPoolExecutor
from operator_helpers import *


def check_concurrent_removals():
    with Cluster(mount_count=1, **ONE_SITE) as cluster:
        frames = write_frames(cluster.get_mount("lon") + "/shot", 10)
        names = ["lon-volume-1", "lon-volume-2"]
        for attempt in range(1, 3 if IS_CONTROL else 9):
            with ThreadPoolExecutor(1 if IS_CONTROL else 2) as pool:
                results = list(pool.map(lambda name: cluster.run_cli("node", "remove", name, check=False), names))
            check_promise(any(result.returncode for result in results),
                          f"attempt {attempt}: {[result.stdout.strip() for result in results]}; the site stores "
                          f"{get_site_status(cluster, 'lon')['stored_bytes']} bytes for {sum(map(len, frames.values()))}; problems: {get_status(cluster)['problems']}")
            for name in names:
                cluster.run_cli("node", "drain", "--cancel", name)


run_case(check_concurrent_removals)
