#!/usr/bin/env python3
"""G13, G15: a lock holder's close fails in an outage. A waiter on its mount then gets the lock, reads those failed bytes over a newer version, and saves them.

As in `flock f job`, the holder locks one descriptor and writes through another. --control opens the waiter's descriptor after the outage."""
import fcntl, os, subprocess, sys, time
from cluster import *
from event_helpers import wait_for_reconnection, wait_until_writable

HOLDER = """import fcntl, os, sys
lock = os.open(sys.argv[1], os.O_RDONLY)
fcntl.flock(lock, fcntl.LOCK_EX)
descriptor = os.open(sys.argv[1], os.O_WRONLY)
os.write(descriptor, b"FAIL")
print(flush=True)
sys.stdin.readline()
try:
    os.close(descriptor)
except OSError as error:
    print(error, flush=True)
sys.stdin.readline()"""


def update_file(descriptor, data, offset):
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    content = os.pread(descriptor, 100, 0)
    os.pwrite(descriptor, data, offset)
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    os.close(descriptor)
    return content


def check_waiter():
    with Cluster(mount_count=1) as cluster:
        path, other_path = cluster.get_mount("van") + "/state", cluster.get_mount("lon") + "/state"
        write_file(other_path, b"0000 0000")
        cluster.run_cli("sync", cluster.get_mount("van"))
        holder = subprocess.Popen([sys.executable, "-c", HOLDER, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        holder.stdout.readline()
        waiter = None if IS_CONTROL else os.open(path, os.O_RDWR)
        cluster.run_dev("partition", "van")
        holder.stdin.write(b"\n")
        assert b"Input/output error" in holder.stdout.readline()
        cluster.run_dev("heal")
        wait_for_reconnection(cluster)
        wait_until_writable(cluster.get_mount("van"))
        holder.communicate()
        update_file(os.open(other_path, os.O_RDWR), b"GOOD", 0)
        content = update_file(waiter or os.open(path, os.O_RDWR), b"1111", 5)
        cluster.run_cli("sync", cluster.get_mount("lon"))
        final = read_file(other_path)
        check_promise(final == b"GOOD 1111", f"the waiter read {content!r} under its lock, and the file is {final!r}, expected b'GOOD 1111'")


run_case(check_waiter)
