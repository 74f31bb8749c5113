#!/usr/bin/env python3
"""G8, B15: after van loses power, a wait at lon for a lock of van's mount never ends, and its unsaved O_EXCL
names give EEXIST and ENOTEMPTY although no listing shows them. Success or EIO is correct.

The control kills only van's mount.
"""
import errno, fcntl, os, subprocess, sys
from concurrent.futures import ThreadPoolExecutor
from cluster import *
from meta_helpers import *

HOLDER = """
import fcntl, os, sys, time
fcntl.flock(os.open(sys.argv[1] + "/lock", os.O_RDONLY), fcntl.LOCK_EX)
for name in ("manifest", "empty/frame"):
    os.open(sys.argv[1] + "/" + name, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
print(flush=True)
time.sleep(300)
"""
WAIT_TIMEOUT = 90


def lock_file(path, flags):
    with open(path) as file:
        fcntl.flock(file, fcntl.LOCK_EX | flags)


def check_conflicts():
    with ThreadPoolExecutor(1) as pool, Cluster(mount_count=1) as cluster:
        directory = cluster.get_mount("lon") + "/lon"
        os.makedirs(directory + "/empty")
        write_file(directory + "/lock", b"")
        sync_sites(cluster, "van")
        with subprocess.Popen([sys.executable, "-c", HOLDER, cluster.get_mount("van") + "/lon"], stdout=subprocess.PIPE) as holder:
            assert holder.stdout.readline()
            cluster.run_dev("kill", "van-mount-1" if IS_CONTROL else "van")
            holder.kill()
        waiter = pool.submit(call_timed, lock_file, directory + "/lock", 0)
        if not (has_ended := poll_until(waiter.done, WAIT_TIMEOUT)):
            cluster.run_dev("kill", "lon-mount-1")
        check_promise(has_ended, f"a blocking flock was still waiting {WAIT_TIMEOUT} s after its holder died")
        outcomes = {
            "blocking flock": (waiter.result()[0], errno.EIO),
            "flock with LOCK_NB": (call_timed(lock_file, directory + "/lock", fcntl.LOCK_NB)[0], errno.EWOULDBLOCK),
            "O_EXCL of a missing name": (call_timed(write_file, directory + "/manifest", b"v1", os.O_EXCL)[0], errno.EIO),
            "rmdir of an empty directory": (call_timed(os.rmdir, directory + "/empty")[0], errno.EIO),
        }
        failures = [f"{name}: {describe_error(error)}" for name, (error, expected) in outcomes.items() if error and error.errno != expected]
        check_promise(not failures, "; ".join(failures))
        return f"the blocking flock ended after {waiter.result()[1]:.0f} s with: {describe_error(waiter.result()[0])}"


run_case(check_conflicts)
