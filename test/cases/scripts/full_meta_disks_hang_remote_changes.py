#!/usr/bin/env python3
# Expected to fail.
"""O2, G8, M2: with all meta disks of a site full, each change that involves another site waits 30 s and gives EIO.

The manual promises ENOSPC. A change from the full site also takes effect at its owner, and `status` calls the site
ready. The script needs root, to put van's meta directories on a small tmpfs. The control does not fill it.
"""
import json, os, shutil, subprocess, time
from concurrent.futures import ThreadPoolExecutor
from cluster import *
from meta_helpers import *

FREE_BYTES = 40 << 20  # Below the reserve, which is an eighth of the 400 MiB disk.


def check_changes(cluster, disk):
    lon, van = cluster.get_mount("lon"), cluster.get_mount("van")
    for node in ("van-meta-1", "van-meta-2", "van-meta-3"):
        cluster.run_dev("kill", node)
        shutil.move(cluster.get_data_directory(node), disk)
        os.symlink(f"{disk}/{node}", cluster.get_data_directory(node))
    cluster.run_dev("start", "van")
    os.mkdir(lon + "/lon")
    os.mkdir(van + "/van")
    sync_sites(cluster, "lon", "van")
    if not IS_CONTROL:
        with open(disk + "/filler", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - FREE_BYTES)
    time.sleep(2)
    write_file(lon + "/lon/frame", b"frame")
    time.sleep(10)

    status = json.loads(cluster.run_cli("status", "--json", check=False).stdout)
    calls = {"mkdir at van in lon's directory": van + "/lon/new", "mkdir at lon in van's directory": lon + "/van/new"}
    with ThreadPoolExecutor() as pool:
        results = dict(zip(calls, pool.map(lambda path: call_timed(os.mkdir, path), calls.values())))
    failures = [f"{name}: {describe_error(error)} after {duration:.0f} s" for name, (error, duration) in results.items() if duration > 15]
    if call_timed(write_file, van + "/van/frame", b"frame")[0] and not status["problems"]:
        failures.append("van cannot save, but status lists no problem")
    check_promise(not failures, "; ".join(failures))


def check_full_disks():
    with Cluster(mount_count=1) as cluster:
        disk = cluster.work_directory + "/disk"
        os.mkdir(disk)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "none", disk], check=True)
        try:
            check_changes(cluster, disk)
        finally:
            cluster.run_dev("down", check=False)
            subprocess.run(["umount", disk], check=True)


run_case(check_full_disks)
