#!/usr/bin/env python3
"""G15, F19: a range lock's holder stores to its mapping and opens the file again. That open misses the store if another
holder's save of the draft ends between its LOOKUP and its OPEN. A fanotify permission event stops the open there.

--control starts the open after that save.
"""
import select, signal
from concurrent.futures import ThreadPoolExecutor
from mapping_helpers import *
from failpoint_helpers import FailpointCluster

FAN_CLASS_CONTENT, FAN_MARK_ADD, FAN_OPEN_PERM = 4, 1, 0x10000


def block_opens(file):
    """Returns a file that is readable while an open of file waits. Closing it lets the opens continue."""
    group = libc.fanotify_init(FAN_CLASS_CONTENT, os.O_RDONLY)
    assert libc.fanotify_mark(group, FAN_MARK_ADD, ctypes.c_uint64(FAN_OPEN_PERM), file.fileno(), None) == 0
    return open(group, "rb")


def check_second_open():
    with FailpointCluster(sites=["lon"], round_trip_ms=dict(lon=dict(bucket=2)), meta_nodes=1) as cluster:
        path, other_path = (cluster.get_mount("lon", index) + "/records" for index in (1, 2))
        volumes = [node["pid"] for name, node in cluster.list_nodes().items() if "-volume-" in name]
        failpoint = cluster.create_failpoint("lon-mount-1", "before-save")
        write_file(path, b"0" * 200_000)
        with open(path, "r+b") as mapper, open(path, "r+b") as saver, mmap.mmap(mapper.fileno(), 0) as mapping, ThreadPoolExecutor() as pool:
            lock_range(mapper, 0, 1)
            lock_range(saver, 1, 1)
            with open(other_path, "r+b") as other:
                lock_range(other, 2, 1)
                os.pwrite(other.fileno(), b"c", 2)
            os.pwrite(saver.fileno(), b"b", 1)
            assert mapping[:2] == b"0b"
            for volume in volumes:
                os.kill(volume, signal.SIGSTOP)
            with failpoint:
                fsync = pool.submit(os.fsync, saver)
                failpoint.wait_until_held()
            mapping[:1] = b"a"
            with block_opens(mapper) as events:
                if not IS_CONTROL:
                    read = pool.submit(read_file, path)
                    select.select([events], [], [], 2)
                for volume in volumes:
                    os.kill(volume, signal.SIGCONT)
                fsync.result()
            content = read_file(path) if IS_CONTROL else read.result()
            check_promise(content[:3] == b"abc", f"the second open read {content[:3]}, expected b'abc'")


run_case(check_second_open)
