#!/usr/bin/env python3
"""R14, F26: `wait` times out on an aligned directory in which one file has 12,000 of its 65,000 permitted hard links.

With --control the same number of names belongs to 1,200 files."""
from limits_helpers import *

NAME_COUNT = 12_000
FILE_COUNT = NAME_COUNT // 10 if IS_CONTROL else 1


def check_scan():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster:
        holds, source = cluster.get_mount("lon") + "/holds", cluster.work_directory + "/source"
        os.mkdir(source)
        for index in range(NAME_COUNT):
            if index < FILE_COUNT:
                write_file(f"{source}/{index}.exr", b"black frame")
            else:
                os.link(f"{source}/{index % FILE_COUNT}.exr", f"{source}/{index}.exr")
        cluster.run_cli("import", source, holds)
        start_time = time.monotonic()
        result = cluster.run_cli("wait", holds, "--timeout", "30s", check=False)
        check_promise(result.returncode == 0, result.stderr.strip())
        return f"`wait` took {time.monotonic() - start_time:.1f} s"


run_case(check_scan)
