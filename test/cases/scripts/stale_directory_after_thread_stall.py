#!/usr/bin/env python3
# Expected to fail.
"""G4, B12: if only the mount's thread that replies to a LOOKUP stalls, chdir enters a directory that another mount has replaced.

Each thread gets its own strace, which must be installed. --control omits the stall.
"""
import signal, threading
from cluster import *
from limits_helpers import NEAR_SITES
from names_helpers import enter_directory, exchange_names, poll_path


def stall_lookup_reply(tracer, is_armed):
    while output := tracer.stderr.read(65536):
        if is_armed.is_set() and (b"iov_len=128" in output or b", 144" in output) and not output.endswith(b"\n"):  # The size of fuse_entry_out.
            tracer.send_signal(signal.SIGSTOP)
            is_armed.clear()


def check_stall():
    with Cluster(**NEAR_SITES) as cluster:
        root, other_root = cluster.get_mount("lon"), cluster.get_mount("lon", 2)
        mount_pid = cluster.list_nodes()["lon-mount-1"]["pid"]
        for attempt in range(5):
            for name in ("current", "next"):
                os.mkdir(f"{other_root}/{name}{attempt}")
                write_file(f"{other_root}/{name}{attempt}/frame", name.encode())
            path, is_armed, calls = f"{root}/current{attempt}", threading.Event(), []
            poll_path(path + "/frame", 1.5)
            command = ["strace", "-P", "/dev/fuse", "-e", "trace=write,writev", "-e", "inject=write,writev:delay_enter=3000", "-p"]
            tracers = [subprocess.Popen([*command, thread], stderr=subprocess.PIPE, bufsize=0) for thread in os.listdir(f"/proc/{mount_pid}/task")]
            try:
                for tracer in tracers:
                    threading.Thread(target=stall_lookup_reply, args=(tracer, is_armed)).start()
                poll_path(f"{root}/next{attempt}/frame", 2)
                time.sleep(0.005)
                if not IS_CONTROL:
                    is_armed.set()
                lookup = threading.Thread(target=enter_directory, args=(path, calls))
                lookup.start()
                time.sleep(2.7)
                exchange_names(f"{other_root}/current{attempt}", f"{other_root}/next{attempt}")
                exchange_time = time.monotonic()
            finally:
                for tracer in tracers:
                    tracer.kill()
                    tracer.wait()
            lookup.join()
            [(start_time, inode)] = calls
            check_promise(start_time < exchange_time or inode == os.stat(f"{other_root}/current{attempt}").st_ino, "a chdir that began after the exchange entered the old directory")


run_case(check_stall)
