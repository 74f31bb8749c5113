"""Helpers that kill a mount while one of its threads waits in the kernel."""
import contextlib, glob, signal
from cluster import *

MOUNT_NAME = "lon-mount-1"
FILE_SIZE = 8 << 20
EXIT_TIMEOUT = 15

# After its input ends, it closes a file that it has stored to. The mount then writes back the file's pages.
# With a reader it first calls lseek, for which the mount invalidates them.
CALLER_SCRIPT = """
import mmap, os, sys, threading, time
descriptor = os.open(sys.argv[1], os.O_RDWR)
os.write(descriptor, bytes(4096))
mapping = mmap.mmap(descriptor, 4096)
mapping[0] = 1
print(flush=True)
sys.stdin.read()
if sys.argv[2] == "True":
    threading.Thread(target=os.pread, args=(descriptor, 1, 6 << 20)).start()
    time.sleep(0.2)
    os.lseek(descriptor, 0, os.SEEK_HOLE)
os.close(descriptor)
mapping.close()
"""


def read_thread_stacks(pid):
    """Returns the kernel stack of each thread of pid that has not exited."""
    stacks = []
    for directory in glob.glob(f"/proc/{pid}/task/*"):
        try:
            if b"\nState:\tZ" not in read_file(directory + "/status"):
                stacks.append(read_file(directory + "/stack").decode())
        except OSError:
            pass
    return stacks


def check_killed_mount_exits(kernel_function, inherited_descriptors=(), has_reader=False):
    """Pauses the servers, and kills the mount once one of its threads waits in kernel_function."""
    with Cluster(sites=["lon"], round_trip_ms=dict(lon=dict(bucket=1))) as cluster:
        cluster.run_dev("kill", MOUNT_NAME)
        cluster.run_dev("start", MOUNT_NAME, pass_fds=inherited_descriptors)
        write_file(cluster.get_mount("lon", 2) + "/file", os.urandom(FILE_SIZE))
        nodes = cluster.list_nodes()
        pid = nodes.pop(MOUNT_NAME)["pid"]
        command = [sys.executable, "-c", CALLER_SCRIPT, cluster.get_mount("lon") + "/file", str(has_reader)]
        caller = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        caller.stdout.readline()
        try:
            for node in nodes.values():
                os.kill(node["pid"], signal.SIGSTOP)
            time.sleep(1.5)  # The kernel's attributes of the root expire.
            caller.stdin.close()
            if not poll_until(lambda: any(kernel_function in stack for stack in read_thread_stacks(pid)), 10):
                raise RuntimeError(f"no thread of the mount waits in {kernel_function}")
            time.sleep(0.2)  # The mount reads the request.
            os.kill(pid, signal.SIGKILL)
            has_exited = poll_until(lambda: not read_thread_stacks(pid) and caller.poll() is not None, EXIT_TIMEOUT)
            check_promise(has_exited, f"{EXIT_TIMEOUT} s after SIGKILL, the mount or its caller remains: {read_thread_stacks(pid)}")
            with contextlib.suppress(OSError):
                os.statvfs(cluster.get_mount("lon"))
                raise Violation("the mount point shows the local directory")
        finally:
            subprocess.run(["umount", "--force", "--lazy", "--no-canonicalize", cluster.get_mount("lon")], capture_output=True)
            for node in nodes.values():
                os.kill(node["pid"], signal.SIGCONT)
