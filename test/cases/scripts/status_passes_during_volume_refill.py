#!/usr/bin/env python3
# Variant: --only-wait
"""`status --check` and `wait` pass while a replaced volume still lacks its copies, so the next disk replacement loses files."""
from operator_helpers import *
from event_helpers import wait_for_site_field


def replace_disk(cluster, name):
    stop_nodes(cluster, [name])
    erase_disks(cluster, [name])
    start_nodes(cluster, [name])


def get_stored_bytes(cluster):
    return wait_for_site_field(cluster, "lon", "stored_bytes")


def check_disk_replacements():
    with Cluster(mount_count=1, **ONE_SITE) as cluster:
        root = cluster.get_mount("lon")
        cluster.apply_policy([dict(match="/scratch/**", durability="site")])
        os.mkdir(root + "/scratch")
        content, content_by_name = os.urandom(32 << 20), {}
        for index in range(64):
            content_by_name[f"cache.{index}.vdb"] = content
            write_file(f"{root}/scratch/cache.{index}.vdb", content)
        wait_until_healthy(cluster)
        expected_bytes = get_stored_bytes(cluster)
        replace_disk(cluster, "lon-volume-1")
        if "--only-wait" not in sys.argv and not poll_until(lambda: cluster.run_cli("status", "--check", check=False).returncode == 0, 120, 0.2):
            raise RuntimeError("status --check does not pass within 120 s")
        cluster.run_cli("wait", root)
        if IS_CONTROL and not poll_until(lambda: get_stored_bytes(cluster) >= expected_bytes, 120, 1):
            raise RuntimeError("the volume is not refilled within 120 s")
        stored_bytes = get_stored_bytes(cluster)
        replace_disk(cluster, "lon-volume-2")
        time.sleep(10)
        result = cluster.run_cli("fsck", check=False)
        check_promise(result.returncode == 0, f"`wait` passed with {stored_bytes >> 20} of {expected_bytes >> 20} MiB stored; "
                      f"after the next replacement: {result.stdout[-300:]}")


run_case(check_disk_replacements)
