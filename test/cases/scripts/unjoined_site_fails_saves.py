#!/usr/bin/env python3
# Expected to fail.
"""M2, G16: starting a new site without `joined: true` makes the existing sites' saves fail with EIO, while `status --check` passes."""
from operator_helpers import *


def check_saves_beside_unjoined_site():
    with Cluster(mount_count=1, **TWO_SITES) as cluster:
        write_frames(cluster.get_mount("lon") + "/shot", 3, prefix="earlier")
        for name in add_site_to_config(cluster, "mum", 3, joined=IS_CONTROL):
            cluster.run_dev("start", name, check=False)
        time.sleep(8)
        status = cluster.run_cli("status", "--check", check=False)
        failures = []
        for index in range(10):
            try:
                write_frames(cluster.get_mount("lon") + "/shot", 1, prefix=f"later{index}")
            except OSError as error:
                failures.append(error.strerror)
        check_promise(not failures, f"{len(failures)} of 10 saves in lon's own directory failed ({set(failures)}) "
                                    f"after `status --check` exited with {status.returncode}: {status.stdout.splitlines()[-1]!r}")


run_case(check_saves_beside_unjoined_site)
