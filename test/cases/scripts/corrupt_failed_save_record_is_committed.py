#!/usr/bin/env python3
"""E1, G11, G13: the record of a failed save has no checksum, so one flipped bit on the mount's disk saves a frame under another name.

--control restarts the mount without the flip.
"""
import contextlib, glob
from cluster import *
from history_helpers import *
from event_helpers import EVENT_TIMEOUT

FRAME = os.urandom(200_000)


def check_record():
    with Cluster() as cluster:
        cluster.run_dev("partition", "lon")
        with contextlib.suppress(OSError):  # EIO after save_timeout.
            write_file(cluster.get_mount("lon") + "/beauty.1001.exr", FRAME)
        list_failed_saves = lambda: json.loads(cluster.run_cli("errors", cluster.get_mount("lon"), "--json", check=False).stdout)["failed_saves"]
        wait_until(lambda: [save["retry"] for save in list_failed_saves()] == ["automatic"], EVENT_TIMEOUT)
        cluster.run_dev("kill", "lon-mount-1")
        [record_path] = glob.glob(cluster.get_data_directory("lon-mount-1") + "/**/record", recursive=True)
        if not IS_CONTROL:
            record = bytearray(read_file(record_path))
            record[record.rindex(b"1001.exr") + 3] ^= 2
            write_file(record_path, record)
        cluster.run_dev("heal")
        cluster.run_dev("start", "lon-mount-1")
        poll_until(lambda: cluster.run_cli("errors", cluster.get_mount("lon"), check=False).returncode == 0, 20, 0.5)
        names = os.listdir(cluster.get_mount("lon", 2))
        check_promise(set(names) <= {"beauty.1001.exr"}, f"the automatic retry of beauty.1001.exr created {names}")
        return f"the directory has {names}"


run_case(check_record)
