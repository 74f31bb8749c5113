#!/usr/bin/env python3
# Expected to fail.
"""B10, G2: write() of bytes that equal a recently read chunk is turned into a clone that checksums nothing. If the source's
bucket object has one flipped bit, the new file has no intact off-site copy when close returns, and is lost with its site.

With --control another mount, which has not read the source, writes the same bytes."""
from storage_helpers import *


def check_recognized_copy():
    with Cluster() as cluster:
        van, lon, content = cluster.get_mount("van"), cluster.get_mount("lon"), os.urandom(200_000)
        write_file(van + "/source.exr", content)
        [object_path] = glob.glob(cluster.get_data_directory("bucket") + "/objects/*/chunks-v2/*/*")
        with open(object_path, "r+b") as file:
            file.write(bytes([content[0] ^ 1]))
        assert read_file(van + "/source.exr") == content
        write_file(cluster.get_mount("van", 2 if IS_CONTROL else 1) + "/final.exr", content, sync=True)
        cluster.run_cli("sync", lon)
        cluster.run_dev("kill", "van")
        result = read_in_subprocess(lon + "/final.exr", 60)
        check_promise(result == content, f"after fsync, close and the loss of van, reading the new file at lon gave: {result}")


run_case(check_recognized_copy)
