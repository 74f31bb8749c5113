#!/usr/bin/env python3
"""B10, G2: the save of a partial overwrite counts another site's corrupt copies of a chunk that it reuses, so the file is lost with its own site.

With --control no bit is flipped."""
from storage_helpers import *


def check_overwrite():
    with Cluster(mount_count=1) as cluster:
        lon, van, content = cluster.get_mount("lon"), cluster.get_mount("van"), os.urandom(6 * MEBIBYTE)
        cluster.apply_policy([dict(match="/**", confine_to=["lon", "mum", "van"], place_on=["lon", "mum"])])
        write_file(lon + "/cache.bin", content)
        cluster.run_cli("wait", lon, "--timeout", "120s")
        marker = content[5 * MEBIBYTE:][:32]
        segment_paths = list_files_containing(cluster.get_data_directory("mum-volume-*"), marker)
        assert segment_paths
        for segment_path in [] if IS_CONTROL else segment_paths:
            with open(segment_path, "r+b", buffering=0) as segment:
                os.pwrite(segment.fileno(), bytes([marker[0] ^ 1]), segment.read().index(marker))
        write_file(lon + "/cache.bin", b"header", flags=0, sync=True)
        cluster.run_cli("sync", van)
        cluster.run_dev("kill", "lon")
        result = read_in_subprocess(van + "/cache.bin", 60)
        check_promise(result == b"header" + content[6:], f"after fsync, close and the loss of lon, the read at van gave: {result[:200]}")


run_case(check_overwrite)
