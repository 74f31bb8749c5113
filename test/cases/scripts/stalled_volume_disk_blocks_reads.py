#!/usr/bin/env python3
# Expected to fail.
"""G16, G8, S11: when one volume's disk stops answering and no chunk is being written to it, reads of its chunks block
without limit, although a second copy is on another machine of the site.

With --control the disk fails with EIO instead."""
from concurrent.futures import ThreadPoolExecutor
from storage_helpers import *


def check_stalled_disk():
    with Cluster() as cluster, attach_faulty_disk(cluster, "lon-volume-1") as set_fault:
        content_by_name = {f"/{os.urandom(4).hex()}.exr": os.urandom(200_000) for _ in range(15)}
        for name, content in content_by_name.items():
            write_file(cluster.get_mount("lon") + name, content)
        set_fault("eio" if IS_CONTROL else "stall")
        with ThreadPoolExecutor(len(content_by_name)) as pool:
            results = list(pool.map(lambda name: read_in_subprocess(cluster.get_mount("lon", 2) + name, 60), content_by_name))
        errors = [result for result, content in zip(results, content_by_name.values()) if result != content]
        status = cluster.run_cli("status", check=False).stdout.splitlines()[-2:]
        check_promise(not errors, f"{len(errors)} of {len(results)} reads gave {set(errors)}; status ends with {status}")


run_case(check_stalled_disk)
