#!/usr/bin/env python3
"""G6: `prefetch --pin` returns before its chunks are durable, so a cut-off site that loses power cannot read the pinned files.

van's volumes are on ext4 in an image file. A power loss is SIGKILL and EXT4_IOC_SHUTDOWN without a flush. --control syncs that file system first."""
import fcntl, struct
from storage_helpers import *

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
FRAME = os.urandom(MEBIBYTE)


def check_pin():
    round_trips = dict(lon=dict(van=160, mum=10, bucket=10), van=dict(mum=160, bucket=80), mum=dict(bucket=10))
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, round_trip_ms=round_trips) as cluster:
        disk = cluster.work_directory + "/disk"
        os.mkdir(disk)
        subprocess.run(["mkfs.ext4", "-q", disk + ".img", "1G"], check=True, capture_output=True)
        subprocess.run(["mount", "-o", "loop", disk + ".img", disk], check=True)
        try:
            for name in ("van-volume-1", "van-volume-2"):
                cluster.run_dev("kill", name)
                subprocess.run(["mv", cluster.get_data_directory(name), disk], check=True)
                os.symlink(f"{disk}/{name}", cluster.get_data_directory(name))
                cluster.run_dev("start", name)
            subprocess.run(["sync", "--file-system", disk], check=True)
            write_file(cluster.get_mount("lon") + "/texture", FRAME)
            path = cluster.get_mount("van") + "/texture"
            cluster.run_cli("sync", cluster.get_mount("van"))
            assert "van" not in list_locations(cluster, path)
            cluster.run_cli("prefetch", path, "--pin", "24h")
            cluster.run_dev("partition", "van")
            time.sleep(10)
            cluster.run_dev("kill", "van")
            if IS_CONTROL:
                subprocess.run(["sync", "--file-system", disk], check=True)
            descriptor = os.open(disk, os.O_RDONLY)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
            os.close(descriptor)
            subprocess.run(["umount", disk], check=True)
            subprocess.run(["mount", "-o", "loop", disk + ".img", disk], check=True)
            cluster.run_dev("start", "van")
            content = read_in_subprocess(path, 40)
            check_promise(content == FRAME, f"`prefetch --pin` exited with 0, but a read after the restart gave {content[:40]!r}")
        finally:
            cluster.run_dev("kill", "van", check=False)
            subprocess.run(["umount", "--lazy", disk])


run_case(check_pin)
