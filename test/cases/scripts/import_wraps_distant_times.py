#!/usr/bin/env python3
# Expected to fail.
"""C11, F26: `import` exits with 0 and turns a modification time in 2300 into one in 1715, where the mount clamps it to 2262."""
import os, shutil
from cluster import *

YEAR_2300_NANOSECONDS = 10_413_792_000 * 10**9


def check_time():
    with Cluster(mount_count=1) as cluster:
        source, destination = cluster.work_directory + "/plate.dpx", cluster.get_mount("lon") + "/plate.dpx"
        write_file(source, b"plate")
        os.utime(source, ns=(0, YEAR_2300_NANOSECONDS))
        assert os.stat(source).st_mtime_ns == YEAR_2300_NANOSECONDS
        if IS_CONTROL:
            shutil.copy2(source, destination)
        elif cluster.run_cli("import", source, destination, check=False).returncode != 0:
            return "refused"
        year = time.gmtime(os.stat(destination).st_mtime).tm_year
        check_promise(year >= 2262, f"the imported file's modification time is in {year}, expected 2262 or 2300")


run_case(check_time)
