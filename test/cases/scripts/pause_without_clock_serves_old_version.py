#!/usr/bin/env python3
# Expected to fail.
"""G4, G23: after a pause that none of its clocks shows, as in some virtual machines, a mount opens a replaced version under its delegation.

The script stops its own mount, and makes that process's private copy of the vDSO subtract the pause. It needs x86-64.
With --control the clocks show the pause.
"""
import ctypes, platform, signal
from concurrent.futures import ThreadPoolExecutor
from cluster import *

PAUSE_SECONDS = 2


def find_vdso(pid):
    with open(f"/proc/{pid}/maps") as maps:
        return next(int(line.split("-")[0], 16) for line in maps if "[vdso]" in line)


def set_clock_lag(pid, seconds):
    assert platform.machine() == "x86_64"
    offset = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value - find_vdso("self")
    code = bytes.fromhex(f"b8e4000000 0f05 48832e{seconds:02x} c3")  # mov eax, SYS_clock_gettime; syscall; sub qword [rsi], seconds; ret
    with open(f"/proc/{pid}/mem", "wb", buffering=0) as memory:
        os.pwrite(memory.fileno(), code, find_vdso(pid) + offset)


def check_pause():
    with ThreadPoolExecutor(8) as pool, Cluster(sites=["lon"], round_trip_ms=dict(lon=dict(bucket=2))) as cluster:
        pid = cluster.list_nodes()["lon-mount-1"]["pid"]
        attempts = range(1, 9)  # One can miss, since its opens must fall within the rest of a lease of 0.25 s.
        for attempt in attempts:
            write_file(f"{cluster.get_mount('lon', 2)}/texture{attempt}", b"old")
        time.sleep(6)  # A file is delegated once it has been unchanged for 5 s by the mount's clock, which each attempt sets back.
        for attempt in attempts:
            path, other_path = (f"{cluster.get_mount('lon', index)}/texture{attempt}" for index in (1, 2))
            deadline = time.monotonic() + 1
            while time.monotonic() < deadline:
                read_file(path)
            os.kill(pid, signal.SIGSTOP)
            try:
                resume_time = time.monotonic() + PAUSE_SECONDS + 0.02
                write_file(other_path, b"new")
                if not IS_CONTROL:
                    set_clock_lag(pid, attempt * PAUSE_SECONDS)
                reads = [pool.submit(read_file, path) for _ in range(8)]
                time.sleep(max(0, resume_time - time.monotonic()))
            finally:
                os.kill(pid, signal.SIGCONT)
            check_promise(all(read.result() == b"new" for read in reads), "an open that began after another mount's save returned the old version")


run_case(check_pause)
