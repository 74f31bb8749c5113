#!/usr/bin/env python3
"""R10, R12: a residency rule is `enforced` although a file that was open when its directory moved into the confined tree has bytes at an excluded location.

By default that is a file that is being written, whose uploads are at mum. With --deleted it is a deleted file that mum has open for reading.
With --control the directory moves before the open."""
# Variant: --deleted
from limits_helpers import *


def check_open_file():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster:
        lon, mum, marker = cluster.get_mount("lon"), cluster.get_mount("mum"), os.urandom(32)
        content, is_deleted = b"".join(marker + os.urandom(MEBIBYTE) for _ in range(40)), "--deleted" in sys.argv
        directory = "/finale" if IS_CONTROL else "/work"
        os.mkdir(lon + directory)
        if is_deleted:
            write_file(lon + directory + "/edit.mov", content)
            cluster.run_cli("sync", mum)
        with open((mum if is_deleted else lon) + directory + "/edit.mov", "rb" if is_deleted else "wb", buffering=0) as file:
            if is_deleted:
                os.remove(lon + directory + "/edit.mov")
            else:
                file.write(content)
                time.sleep(3)
            os.rename(lon + directory, lon + "/finale")
            cluster.apply_policy([dict(match="/finale/**", confine_to=["lon", "van"])])
            if is_deleted:
                time.sleep(6)  # The mount purges its cache.
                time_call(file.read)
                file.close()
            if cluster.run_cli("wait", lon + "/finale", "--timeout", "60s" if is_deleted else "30s", check=is_deleted).returncode:
                return "`wait` does not return while the file is open"
            holders = list_holders(cluster, cluster.get_data_directory("mum-*"), marker) + list_holders(cluster, cluster.get_data_directory("bucket"), marker)
            check_promise(not holders, f"`wait` returned and status is {get_site_status(cluster, 'mum')}, but {holders[:4]} contain the confined file")


run_case(check_open_file)
