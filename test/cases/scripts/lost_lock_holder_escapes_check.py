#!/usr/bin/env python3
"""G15, F21: van's holder of a lock file loses it, lon takes it and saves the guarded file, and van's holder then replaces that save.

Each case has its trigger and its control. With --pause the lease expires during a pause of the mount instead of being revoked.
"""
import fcntl
from cluster import *
from meta_helpers import *

PRELUDE = """
import ctypes, fcntl, os, sys
path, is_control = sys.argv[1], sys.argv[2] == "True"
lock = os.open(path + ".lock", os.O_RDWR)
(fcntl.lockf if "fcntl" in path else fcntl.flock)(lock, fcntl.LOCK_EX)
def wait_for_parent(): print("ready", flush=True); sys.stdin.readline()
"""
PROGRAMS = dict(
    # A daemon or background job has inherited the lock, and the process that took it has exited.
    orphan="""
if os.fork(): os._exit(os.wait()[1] if is_control else 0)
wait_for_parent()
with open(path, "w") as file: file.write("stale")
""",
    # The exit closes the lock file, and then the guarded file.
    fcntl_exit="""
descriptor = os.open(path, os.O_RDWR)
wait_for_parent()
os.write(descriptor, b"stale")
if is_control: os.close(descriptor)
""",
    mapping="""
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
descriptor = os.open(path, os.O_RDWR)
address = ctypes.c_void_p(libc.mmap(None, ctypes.c_size_t(5), 3, 1, descriptor, ctypes.c_long(0)))
if not is_control: os.close(descriptor)
wait_for_parent()
ctypes.memmove(address, b"stale", 5)
libc.munmap(address, ctypes.c_size_t(5))
if is_control: os.close(descriptor)
""",
    # Another process runs `sync FILE`.
    other_fsync="""
descriptor = os.open(path, os.O_RDWR)
os.write(descriptor, b"stale")
wait_for_parent()
os.close(descriptor)
""",
)


def check_holders():
    with Cluster(mount_count=1) as cluster:
        lon, van = cluster.get_mount("lon"), cluster.get_mount("van")
        for name in PROGRAMS:
            write_file(f"{lon}/{name}", b"first")
            write_file(f"{lon}/{name}.lock", b"")
        sync_sites(cluster, "van")
        holders = [subprocess.Popen([sys.executable, "-c", PRELUDE + program, f"{van}/{name}", str(IS_CONTROL)],
                                    stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) for name, program in PROGRAMS.items()]
        assert all(holder.stdout.readline() == b"ready\n" for holder in holders)
        cluster.run_dev(*(("pause", "van-mount-1") if "--pause" in sys.argv else ("partition", "van")))
        for name in PROGRAMS:
            with open(f"{lon}/{name}.lock", "r+") as lock:
                (fcntl.lockf if "fcntl" in name else fcntl.flock)(lock, fcntl.LOCK_EX)
                write_file(f"{lon}/{name}", b"newer")
        cluster.run_dev(*(("resume", "van-mount-1") if "--pause" in sys.argv else ("heal",)))
        wait_until(lambda: not call_timed(write_file, van + "/probe", b"probe")[0], 60)
        if not IS_CONTROL:
            subprocess.run(["sync", van + "/other_fsync"])
        for holder in holders:
            holder.communicate()
        time.sleep(3)
        replaced = [name for name in PROGRAMS if read_file(f"{lon}/{name}") != b"newer"]
        check_promise(not replaced, f"the holder of a lost lock replaced the next holder's save: {replaced}")


run_case(check_holders)
