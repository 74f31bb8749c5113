#!/usr/bin/env python3
# Expected to fail.
"""R4, B10: placement drops the only intact instance, because the two remaining locations confirm theirs without reading them.

With --control no copy is corrupt."""
from storage_helpers import *


def check_drop():
    with Cluster() as cluster:
        van, content = cluster.get_mount("van"), os.urandom(200_000)
        cluster.apply_policy([dict(match="/**", place_on=["bucket", "lon"])])
        write_file(van + "/beauty.exr", content)
        cluster.run_cli("wait", van, "--timeout", "60s")
        for pattern in () if IS_CONTROL else ("bucket", "lon-volume-*"):
            for path in list_files_containing(cluster.get_data_directory(pattern), content[:32]):
                with open(path, "r+b") as file:
                    file.seek(file.read().index(content[:32]))
                    file.write(bytes([content[0] ^ 1]))
        cluster.run_cli("verify", van)
        cluster.apply_policy([dict(match="/**", place_on=["bucket", "lon"], evict_origin=True)])
        wait_until(lambda: not list_files_containing(cluster.get_data_directory("van-volume-*"), content[:32]), 40, 1)
        result = read_in_subprocess(cluster.get_mount("van", 2) + "/beauty.exr", 60)
        report = cluster.run_cli("fsck", check=False).stdout.strip()[:200]
        check_promise(result == content, f"the file verified before evict_origin; afterwards reading it gave: {result}; fsck: {report}")


run_case(check_drop)
