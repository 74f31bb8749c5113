#!/usr/bin/env python3
"""B10, G2: a partial overwrite verifies at most 8 of the bucket's objects under 8 KiB. If more are corrupt,
its close succeeds with chunks that are intact at only one location.

With --control the file has 8 such chunks."""
from storage_helpers import *


def check_overwrite():
    with Cluster(mount_count=2, meta_nodes=1, sites=["lon"], round_trip_ms=dict(lon=dict(bucket=2))) as cluster:
        path = cluster.get_mount("lon") + "/sparse.bin"
        with open(path, "wb") as file:
            for index in range(9 if IS_CONTROL else 20):
                os.pwrite(file.fileno(), os.urandom(4096), index * 4 * MEBIBYTE)
        for object_path in glob.glob(cluster.get_data_directory("bucket") + "/objects/*/chunks-v2/*/*"):
            write_file(object_path, bytes([read_file(object_path)[0] ^ 1]), flags=0)
        write_file(path, b"header", flags=0)
        volumes = [name for name, node in cluster.list_nodes().items() if node["role"] == "volume"]
        for name in volumes:
            erase_volume(cluster, name)
        for name in volumes:
            cluster.run_dev("start", name)
        error, _ = time_call(read_file, cluster.get_mount("lon", 2) + "/sparse.bin")
        check_promise(not error, f"after the close and the loss of the site's volumes, the read gave {error}")


run_case(check_overwrite)
