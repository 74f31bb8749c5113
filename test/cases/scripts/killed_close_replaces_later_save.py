#!/usr/bin/env python3
"""B4, G13, G15: a task is killed while its close waits. The process ends, but its save goes on and replaces a later, confirmed save.

rerender: its site is cut off for a few seconds, and the task is run again at the owner's site.
lock_file: no fault but the kill. The save takes 8 s on the link, and the next holder of the lock file loses its update.
mapping: the task exits after stores that follow its close, which are saved in the background.
--control does not kill the task, but waits for it."""
import contextlib, ctypes, fcntl, mmap, os, subprocess, sys, time
from cluster import *
from event_helpers import EVENT_TIMEOUT
from failpoint_helpers import FailpointCluster

TASK = """import fcntl, os, sys
if sys.argv[3]:
    fcntl.flock(os.open(sys.argv[3], os.O_RDWR), fcntl.LOCK_EX)
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC)
os.write(descriptor, b"old " + os.urandom(int(sys.argv[2])))
print(flush=True)
sys.stdin.readline()
os.close(descriptor)"""


@contextlib.contextmanager
def run_task(cluster, name, size, lock_path="", inject_fault=lambda: None):
    """Yields once the task has ended. The save of a killed task is held before its upload until the block ends."""
    write_file(f"{cluster.get_mount('lon')}/{name}", b"initial")
    cluster.run_cli("sync", cluster.get_mount("van"))
    task = subprocess.Popen([sys.executable, "-c", TASK, f"{cluster.get_mount('van')}/{name}", str(size), lock_path], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    task.stdout.readline()
    with cluster.create_failpoint("van-mount-1", "before-store") as failpoint:
        inject_fault()
        task.stdin.close()
        failpoint.wait_until_held()
        if IS_CONTROL:
            failpoint.release()
        else:
            task.kill()
        task.wait()
        yield


def read_head(cluster, name):
    """Returns the first bytes of the file, once the earlier save has failed or has replaced the later one."""
    path = f"{cluster.get_mount('lon')}/{name}"
    has_failed = lambda: name in cluster.run_cli("errors", cluster.get_mount("van"), check=False).stdout
    wait_until(lambda: IS_CONTROL or has_failed() or read_file(path) != b"new", EVENT_TIMEOUT, 0.5)
    time.sleep(15)  # No retry of the failed save may replace the later one either.
    cluster.run_cli("sync", cluster.get_mount("lon"))
    return read_file(path)[:3]


def check_rerender(cluster):
    with run_task(cluster, "frame.exr", 200_000, inject_fault=lambda: cluster.run_dev("partition", "van")):
        write_file(cluster.get_mount("lon") + "/frame.exr", b"new", sync=True)
    cluster.run_dev("heal")
    return read_head(cluster, "frame.exr")


def check_lock_file(cluster):
    write_file(cluster.get_mount("lon") + "/cache.lock", b"")
    with run_task(cluster, "cache.bin", 40 << 20, cluster.get_mount("van") + "/cache.lock"), open(cluster.get_mount("lon") + "/cache.lock", "r+b") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        write_file(cluster.get_mount("lon") + "/cache.bin", b"new", sync=True)
    return read_head(cluster, "cache.bin")


def check_mapping(cluster):
    write_file(cluster.get_mount("lon") + "/mapped.bin", b"initial")
    cluster.run_cli("sync", cluster.get_mount("van"))
    libc, descriptor = ctypes.CDLL(None), os.open(cluster.get_mount("van") + "/mapped.bin", os.O_RDWR)
    libc.mmap.restype = ctypes.c_void_p  # Python's own mmap keeps a descriptor.
    address = ctypes.c_void_p(libc.mmap(None, 3, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0))
    os.close(descriptor)
    ctypes.memmove(address, b"old", 3)
    if IS_CONTROL:
        libc.msync(address, 3, 4)  # MS_SYNC
    with cluster.create_failpoint("van-mount-1", "before-store") as failpoint:
        cluster.run_dev("partition", "van")
        libc.munmap(address, 3)
        if not IS_CONTROL:
            failpoint.wait_until_held()
        write_file(cluster.get_mount("lon") + "/mapped.bin", b"new", sync=True)
    cluster.run_dev("heal")
    return read_head(cluster, "mapped.bin")


def check_cases():
    with FailpointCluster(mount_count=1, bandwidth="40Mbit/s") as cluster:
        heads = {case.__name__: case(cluster) for case in (check_lock_file, check_rerender, check_mapping)}
        check_promise(set(heads.values()) == {b"new"}, f"the files start with {heads}, expected the later save b'new'")


run_case(check_cases)
