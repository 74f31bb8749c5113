#!/usr/bin/env python3
"""E1, F20: a successful save under a range lock deletes the failed save of another range, whose bytes it lacks.

--control omits the second write.
"""
import contextlib
from cluster import *
from history_helpers import *
from saves_helpers import get_paths


def list_failed_saves(cluster):
    return json.loads(cluster.run_cli("errors", cluster.get_mount("lon"), "--json", check=False).stdout)["failed_saves"]


def check_merge():
    with Cluster() as cluster, Process() as first, Process() as second, Process() as other:
        path, other_path = get_paths(cluster, "tiles")
        write_file(path, b"." * 200_000)
        descriptors = [process.run_call(os.open, name, os.O_RDWR) for process, name in ((first, path), (second, path), (other, other_path))]
        for index, process in enumerate((first, second, other)):
            process.run_call(set_range_lock, descriptors[index], fcntl.F_WRLCK, 10 * index, 10)
        other.run_call(os.pwrite, descriptors[2], b"c" * 10, 20)
        other.run_call(os.close, descriptors[2])
        first.run_call(os.pwrite, descriptors[0], b"a" * 10, 0)
        cluster.run_dev("partition", "lon")
        with contextlib.suppress(OSError):
            first.run_call(set_range_lock, descriptors[0], fcntl.F_UNLCK, 0, 10)
        heal_and_sync(cluster, "lon")
        time.sleep(3)
        if not list_failed_saves(cluster) or b"a" in read_file(other_path):
            raise RuntimeError(f"expected an uncommitted failed save, and the file has {read_file(other_path)[:30]}")
        if not IS_CONTROL:
            second.run_call(os.pwrite, descriptors[1], b"b" * 10, 10)
            with contextlib.suppress(OSError):
                second.run_call(os.fsync, descriptors[1])
        content = read_file(other_path)[:30]
        check_promise(b"a" in content or list_failed_saves(cluster), f"the file has {content}, and `errors` no longer lists the failed save of the first range")


run_case(check_merge)
