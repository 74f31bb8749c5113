#!/usr/bin/env python3
"""G4, B12 (known bug 21): if the mount stalls before it sends the reply to a LOOKUP, chdir enters a directory that another mount has replaced.

strace, which must be installed, stalls the mount just before that reply. --control omits the stall.
"""
import signal, threading
from cluster import *
from names_helpers import enter_directory, exchange_names, poll_path


def check_stall():
    with Cluster() as cluster:
        root, other_root = cluster.get_mount("lon"), cluster.get_mount("lon", 2)
        mount_pid = cluster.list_nodes()["lon-mount-1"]["pid"]
        for attempt in range(8):
            for name in ("current", "next"):
                os.mkdir(f"{other_root}/{name}{attempt}")
                write_file(f"{other_root}/{name}{attempt}/frame", name.encode())
            path = f"{root}/current{attempt}"
            poll_path(path + "/frame", 1.5)  # A mount gets delegations above 60 lookups a second.
            poll_path(f"{root}/next{attempt}/frame", 0.3)  # The kernel's entry of path expires, and the lease does not.
            tracer = subprocess.Popen(["strace", "-f", "-o", "/dev/null", "-p", str(mount_pid), "-P", "/dev/fuse", "-e", "trace=write,writev",
                                       "-e", f"inject=write,writev:delay_enter={1 if IS_CONTROL else 40_000}"], stderr=subprocess.PIPE)
            try:
                if b"attached" not in (message := tracer.stderr.readline()):
                    raise RuntimeError(f"strace printed {message}")
                calls = []
                lookup = threading.Thread(target=enter_directory, args=(path, calls))
                lookup.start()
                time.sleep(0.06)  # A GETATTR of the root precedes the LOOKUP.
                if not IS_CONTROL:
                    tracer.send_signal(signal.SIGSTOP)  # Every thread of the mount stops at its next system call.
                    time.sleep(2.5)  # The mount allows for a reply that is 2 s late.
                exchange_names(f"{other_root}/current{attempt}", f"{other_root}/next{attempt}")
                exchange_time = time.monotonic()
            finally:
                tracer.kill()
                tracer.wait()
            lookup.join()
            [(start_time, inode)] = calls
            check_promise(start_time < exchange_time or inode == os.stat(f"{other_root}/current{attempt}").st_ino, f"in attempt {attempt}, a chdir that began after the exchange entered the old directory")


run_case(check_stall)
