#!/usr/bin/env python3
"""B10, G2: the save of a partial overwrite does not checksum the bucket's copies of the chunks that it reuses. If those
copies have a flipped bit, fsync and close succeed with one intact copy, and the file is lost with its site.

With --control no bit is flipped."""
from storage_helpers import *


def check_overwrite():
    with Cluster(mount_count=1) as cluster:
        van, lon, content = cluster.get_mount("van"), cluster.get_mount("lon"), os.urandom(20 * MEBIBYTE)
        write_file(van + "/cache.bin", content)
        object_paths = glob.glob(cluster.get_data_directory("bucket") + "/objects/*/chunks-v2/*/*")
        assert len(object_paths) > 1, object_paths
        for object_path in [] if IS_CONTROL else object_paths:
            write_file(object_path, bytes([read_file(object_path)[0] ^ 1]), flags=0)
        write_file(van + "/cache.bin", b"header", flags=0, sync=True)
        cluster.run_cli("sync", lon)
        cluster.run_dev("kill", "van")
        result = read_in_subprocess(lon + "/cache.bin", 60)
        check_promise(result == b"header" + content[6:], f"after fsync, close and the loss of van, the read at lon gave: {result[:200]}")


run_case(check_overwrite)
