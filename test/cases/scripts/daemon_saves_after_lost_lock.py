#!/usr/bin/env python3
"""G15, F21: van loses its locks, and lon takes them and saves. A daemon that had inherited a lock, or a shared lock's holder, then replaces that save.

With --control each process has taken an exclusive lock itself."""
import fcntl
from limits_helpers import *

PRELUDE = """
import fcntl, os, sys
path, lock_path, is_control = sys.argv[1], sys.argv[2], sys.argv[3] == "True"
lock = os.open(lock_path, os.O_RDWR)
fcntl.flock(lock, fcntl.LOCK_SH if "shared" in os.path.basename(path) and not is_control else fcntl.LOCK_EX)
def open_and_write():
    print(flush=True)
    sys.stdin.readline()
    descriptor = lock if path == lock_path else os.open(path, os.O_RDWR)
    os.write(descriptor, b"stale")
    return descriptor
"""
PROGRAMS = dict(
    # The process that took the lock has exited, and the daemon's exit closes the file.
    daemon_exit="""
if not is_control and os.fork(): os._exit(0)
open_and_write()
""",
    # The process that took the lock lives, but is no longer an ancestor.
    reparented="""
reader, writer = os.pipe()
if not is_control and os.fork(): os.close(writer); os.read(reader, 1); os._exit(0)
if not is_control and os.fork(): os._exit(0)
os.close(open_and_write())
""",
    shared_lock_file="os.close(open_and_write())",
    shared_lock="os.close(open_and_write())",
)


def check_holders():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster:
        lon, van = cluster.get_mount("lon"), cluster.get_mount("van")
        lock_names = {name: name if name == "shared_lock" else name + ".lock" for name in PROGRAMS}
        for name in {*PROGRAMS, *lock_names.values()}:
            write_file(f"{lon}/{name}", b"first")
        cluster.run_cli("sync", van)
        holders = [subprocess.Popen([sys.executable, "-c", PRELUDE + program, f"{van}/{name}", f"{van}/{lock_names[name]}", str(IS_CONTROL)],
                                    stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) for name, program in PROGRAMS.items()]
        assert all(holder.stdout.readline() == b"\n" for holder in holders)
        cluster.run_dev("pause", "van-mount-1")
        for name in PROGRAMS:
            with open(f"{lon}/{lock_names[name]}", "r+") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)
                write_file(f"{lon}/{name}", b"newer")
        cluster.run_dev("resume", "van-mount-1")
        wait_until(lambda: not time_call(write_file, van + "/probe", b"probe")[0], 60)
        for holder in holders:
            holder.communicate()
        time.sleep(1)
        replaced = [name for name in PROGRAMS if read_file(f"{lon}/{name}") != b"newer"]
        check_promise(not replaced, f"the holder of a lost lock replaced the next holder's save: {replaced}")


run_case(check_holders)
