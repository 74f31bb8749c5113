#!/usr/bin/env python3
# Expected to fail.
"""R21, R4, M3: a striped site that loses two disks and later a third never audits its instances, so it does not refetch
the chunks that lost three fragments, and status reports no problem. The loss of the other location then loses the files.

With --control all three disks are lost at once."""
from concurrent.futures import ThreadPoolExecutor
from storage_helpers import *


def check_refetch():
    with Cluster(mount_count=1, volume_nodes=6, sites=["lon", "mum"], round_trip_ms=dict(lon=dict(mum=80, bucket=200), mum=dict(bucket=200))) as cluster:
        lon = cluster.get_mount("lon")
        content_by_path = {f"{lon}/frame{index}": os.urandom(300_000) for index in range(20)}
        for path, content in content_by_path.items():
            write_file(path, content)
        time.sleep(10)  # The audit that follows the start of the cluster.
        erase_volume(cluster, "lon-volume-1")
        erase_volume(cluster, "lon-volume-2")
        if not IS_CONTROL:
            time.sleep(20)  # The audit runs, and finds every stripe restorable from its three remaining fragments.
        erase_volume(cluster, "lon-volume-3")
        cluster.run_dev("start", "lon-volume-3")
        time.sleep(45)
        status = [line for line in cluster.run_cli("policy", "status").stdout.splitlines() if line.startswith(("unprotected", "misaligned"))]
        cluster.run_dev("kill", "mum")
        with ThreadPoolExecutor(len(content_by_path)) as pool:
            results = list(pool.map(lambda path: read_in_subprocess(path, 60), content_by_path))
        errors = [result for result, content in zip(results, content_by_path.values()) if result != content]
        check_promise(not errors, f"45 s after the third disk was replaced, policy status was {status}; without mum, {len(errors)} of {len(results)} files give {set(errors)}")


run_case(check_refetch)
