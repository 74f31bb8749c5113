#!/usr/bin/env python3
# Expected to fail.
"""R12, R10: `wait` and `policy status` report a residency rule as enforced while a descriptor is open at an excluded
site. Reads of that descriptor then fetch the confined bytes to that site, and its mount's disk cache keeps them."""
from storage_helpers import *


def check_open_descriptor():
    with Cluster(mount_count=1) as cluster:
        lon, van = cluster.get_mount("lon"), cluster.get_mount("van")
        marker = os.urandom(16).hex().encode()
        os.mkdir(lon + "/finale")
        write_file(lon + "/finale/edit.mov", marker * (8 * MEBIBYTE // len(marker)))
        cluster.run_cli("sync", van)
        assert "van" not in list_locations(cluster, lon + "/finale/edit.mov")
        descriptor = None if IS_CONTROL else os.open(van + "/finale/edit.mov", os.O_RDONLY)
        cluster.apply_policy([dict(match="/finale/**", confine_to=["lon", "mum"])])
        is_enforced = cluster.run_cli("wait", lon + "/finale", "--timeout", "30s", check=False).returncode == 0
        byte_count = 0
        with contextlib.suppress(OSError):
            descriptor = descriptor or os.open(van + "/finale/edit.mov", os.O_RDONLY)
            with os.fdopen(descriptor, "rb", buffering=0) as file:
                byte_count = len(file.read())
        cluster.run_cli("wait", lon + "/finale", "--timeout", "60s")
        time.sleep(40)  # Two periodic sweeps of the volumes.
        status = [line for line in cluster.run_cli("policy", "status").stdout.splitlines() if line.startswith("van")]
        paths = [os.path.relpath(path, cluster.directory) for path in list_files_containing(cluster.get_data_directory("van-*"), marker)]
        check_promise(
            not paths and not (is_enforced and byte_count),
            f"after `wait` returned ({is_enforced=}), van read {byte_count} confined bytes; 40 s after the close, status is {status} and {paths} contain them",
        )


run_case(check_open_descriptor)
