#!/usr/bin/env python3
# Expected to fail.
"""F14, F21, G16, G8: the locks and O_EXCL reservations of a lost site's mounts never end at the other sites.

After van loses power, lon gets EWOULDBLOCK for its own file (a blocking flock hangs), EEXIST for a name that does not
exist and ENOTEMPTY for an empty directory. Success or EIO would be correct. The control kills only van's mount.
"""
import errno, fcntl, os, subprocess, sys, time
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
OUTAGE_SECONDS = 60


def lock_file(path):
    with open(path) as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def check_locks():
    with Cluster(mount_count=1) as cluster:
        directory = cluster.get_mount("lon") + "/lon"
        os.makedirs(directory + "/empty")
        write_file(directory + "/lock", b"")
        sync_sites(cluster, "van")
        with subprocess.Popen([sys.executable, "-c", HOLDER, cluster.get_mount("van") + "/lon"], stdout=subprocess.PIPE) as holder:
            assert holder.stdout.readline()
            cluster.run_dev("kill", "van-mount-1" if IS_CONTROL else "van")
            holder.kill()
        time.sleep(OUTAGE_SECONDS)
        assert sorted(os.listdir(directory)) == ["empty", "lock"] and not os.listdir(directory + "/empty")
        errors = {
            "flock": call_timed(lock_file, directory + "/lock")[0],
            "O_EXCL of a missing name": call_timed(write_file, directory + "/manifest", b"v1", os.O_EXCL)[0],
            "rmdir of an empty directory": call_timed(os.rmdir, directory + "/empty")[0],
        }
        failures = [f"{name}: {describe_error(error)}" for name, error in errors.items() if error and error.errno != errno.EIO]
        check_promise(not failures, f"{OUTAGE_SECONDS} s after the holder died, in lon's own directory: " + "; ".join(failures))


run_case(check_locks)
