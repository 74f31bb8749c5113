#!/usr/bin/env python3
"""R10, R12: a subtree mount at an excluded site keeps the cached bytes of a file that has left its subtree, although the rule is `enforced`.

With --link the file stays in the subtree and has a hard link in the confined tree. With --open a descriptor fetches the bytes after `wait`.
With --control the mount's certificate has no subtree."""
# Variant: --link
# Variant: --link --open
from limits_helpers import *


def check_purge():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster:
        lon, marker = cluster.get_mount("lon"), os.urandom(32)
        os.mkdir(lon + "/vendor")
        os.mkdir(lon + "/finale")
        write_file(lon + "/vendor/edit.mov", marker * 100_000)
        cluster.run_cli("sync", cluster.get_mount("van"))
        with mount_certificate(cluster, "farm", "van", *([] if IS_CONTROL else ["--subtree", "/vendor"])) as farm:
            with open(farm + ("/vendor" if IS_CONTROL else "") + "/edit.mov", "rb", buffering=0) as file:
                if "--open" not in sys.argv:
                    file.read()
                    file.close()
                    wait_until(lambda: list_holders(cluster, farm + "-cache", marker), 10)
                (os.link if "--link" in sys.argv else os.rename)(lon + "/vendor/edit.mov", lon + "/finale/edit.mov")
                cluster.apply_policy([dict(match="/finale/**", confine_to=["lon", "mum"])])
                if cluster.run_cli("wait", lon + "/finale", "--timeout", "60s" if file.closed else "25s", check=file.closed).returncode:
                    return "`wait` does not return while the descriptor is open"
                byte_count = 0
                with contextlib.suppress(OSError):
                    byte_count = 0 if file.closed else len(file.read())
            time.sleep(5)
            holders = list_holders(cluster, farm + "-cache", marker) + list_holders(cluster, cluster.get_data_directory("van-*"), marker)
            check_promise(not holders and not byte_count,
                          f"status is {get_site_status(cluster, 'van')}, but van read {byte_count} bytes after `wait`, and {holders} contain the file")


run_case(check_purge)
