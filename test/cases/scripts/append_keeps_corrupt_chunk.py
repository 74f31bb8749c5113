#!/usr/bin/env python3
"""B10, G2: an append does not checksum the chunks that it keeps. If their copies in the bucket are corrupt, the file is lost with its site.

With --control no bit is flipped."""
from storage_helpers import *


def check_append():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2) as cluster:
        van, lon, content = cluster.get_mount("van"), cluster.get_mount("lon"), os.urandom(MEBIBYTE)
        write_file(van + "/cache.bin", content)
        [object_path] = glob.glob(cluster.get_data_directory("bucket") + "/objects/*/chunks-v2/*/*")
        if not IS_CONTROL:
            write_file(object_path, bytes([content[0] ^ 1]), flags=0)
        write_file(van + "/cache.bin", b"trailer", flags=os.O_APPEND, sync=True)
        cluster.run_cli("sync", lon)
        cluster.run_dev("kill", "van")
        result = read_in_subprocess(lon + "/cache.bin", 60)
        check_promise(result == content + b"trailer", f"after fsync, close and the loss of van, the read at lon gave: {result[:200]}")


run_case(check_append)
