#!/usr/bin/env python3
"""F21, G15: after its mount loses its lease, a lock holder's `shotfs cp` still saves, and undoes the next holder's update.

With --import or --restore the holder runs that command instead, with a key. With --control it runs GNU cp, which fails with EIO."""
# Variant: --import
# Variant: --restore
import fcntl
from cluster import *
from event_helpers import wait_until_writable


def check_lost_lock():
    with Cluster(mount_count=1) as cluster:
        directory, other_directory = cluster.get_mount("lon"), cluster.get_mount("van")
        for name, content in (("lock", b""), ("published", b"first"), ("published", b"initial"), ("staged", b"first")):
            write_file(f"{directory}/{name}", content)
        command = f"{BINARY} import staged published" if "--import" in sys.argv else f"{BINARY} restore published --version 1" if "--restore" in sys.argv else f"{BINARY} cp staged published"
        script = "echo locked; read line; " + ("cp staged published" if IS_CONTROL else command) + "; echo exit code $?"
        first_holder = subprocess.Popen(["flock", "lock", "sh", "-c", script], cwd=directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        first_holder.stdout.readline()
        cluster.run_dev("pause", "lon-mount-1")
        try:
            with open(other_directory + "/lock", "a") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)  # Granted when the lease expires, after 30 s.
                write_file(other_directory + "/published", b"second")
        finally:
            cluster.run_dev("resume", "lon-mount-1")
        wait_until_writable(directory)
        output = first_holder.communicate("\n", timeout=90)[0]
        cluster.run_cli("sync", other_directory)
        content = read_file(other_directory + "/published")
        check_promise(content == b"second", f"the second holder's saved update is gone: the file has {content!r}, and the first holder printed {output!r}")


run_case(check_lost_lock)
