#!/usr/bin/env python3
# Expected to fail.
"""R21: after lon has been down for repair_delay, its files should have another instance. While lon is their owner, the new
copies cannot be read, and a file gets them only for its first 256 chunks. After mum is lost too, the rest is gone for good.

The file is sparse so that the script needs little disk; a file of 1.2 GB has as many chunks. With --control van owns the directory."""
from concurrent.futures import ThreadPoolExecutor
from storage_helpers import *

CHUNK_COUNT = 300


def check_repair():
    with Cluster() as cluster:
        edit_config(cluster, lambda text: text + "repair_delay: 5s\n")
        lon, van = cluster.get_mount("lon"), cluster.get_mount("van")
        os.mkdir((van if IS_CONTROL else lon) + "/sim")
        cluster.run_cli("sync", lon)
        blocks = [os.urandom(8192) for _ in range(CHUNK_COUNT)]
        descriptor = os.open(lon + "/sim/cache.vdb", os.O_WRONLY | os.O_CREAT, 0o644)
        for index, block in enumerate(blocks):
            os.pwrite(descriptor, block, index * 4 * MEBIBYTE)
        os.close(descriptor)
        content_by_name = {f"/sim/{os.urandom(4).hex()}.exr": os.urandom(100_000) for _ in range(12)}
        for name, content in content_by_name.items():
            write_file(lon + name, content)
        cluster.run_cli("sync", van)
        cluster.run_dev("kill", "lon")

        def count_copied_chunks():
            paths = glob.glob(cluster.get_data_directory("van-volume-*/chunks/*.segment")) + glob.glob(cluster.get_data_directory("bucket/objects/*/chunks-v2/*/*"))
            stored = b"".join(map(read_file, paths))
            return sum(block[:32] in stored for block in blocks)

        wait_until(lambda: count_copied_chunks() == CHUNK_COUNT, 60, 2)
        time.sleep(10)
        copied_count = count_copied_chunks()
        cluster.run_dev("kill", "mum")
        with ThreadPoolExecutor(len(content_by_name)) as pool:
            results = list(pool.map(lambda name: read_in_subprocess(van + name, 60), content_by_name))
        errors = [result for result, content in zip(results, content_by_name.values()) if result != content]
        check_promise(
            copied_count == CHUNK_COUNT and not errors,
            f"{copied_count} of the large file's {CHUNK_COUNT} chunks got another copy; without mum, {len(errors)} of {len(results)} small files give {set(errors)}",
        )


run_case(check_repair)
