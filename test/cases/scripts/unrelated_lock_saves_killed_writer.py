#!/usr/bin/env python3
"""F6, G11: a killed writer's half-written file becomes the current version, because an idle process that has it open
for writing once took and released fcntl locks on another file of that directory, and on the whole file. --control omits them.
The writer holds flock; with --no-flock it holds no lock, and the idle process's close publishes the bytes.
"""
# Variant: --no-flock
import fcntl, signal
from cluster import *

OLD, NEW = b"o" * 6000, b"n" * 6000


def kill_writer():
    with Cluster(sites=["lon"], round_trip_ms=dict(lon=dict(bucket=2)), meta_nodes=1) as cluster:
        root = cluster.get_mount("lon")
        write_file(root + "/state.json", OLD)
        write_file(root + "/daemon.pid", b"")
        with open(root + "/state.json", "r+b") as idle, open(root + "/daemon.pid", "r+b") as unrelated:
            if not IS_CONTROL:
                for file, length in (unrelated, 0), (unrelated, 1), (idle, 0):
                    fcntl.lockf(file, fcntl.LOCK_EX, length)
                    fcntl.lockf(file, fcntl.LOCK_UN, length)
            program = f"""import fcntl, os
descriptor = os.open({root + "/state.json"!r}, os.O_RDWR)
if {"--no-flock" not in sys.argv}: fcntl.flock(descriptor, fcntl.LOCK_EX)
os.ftruncate(descriptor, 0)
os.write(descriptor, {NEW[:3000]!r})
os.kill(os.getpid(), 9)"""
            assert subprocess.run([sys.executable, "-c", program]).returncode == -signal.SIGKILL
            time.sleep(1)
            try:
                if "--no-flock" in sys.argv:
                    idle.close()
            except OSError:
                pass
            data = read_file(cluster.get_mount("lon", 2) + "/state.json")
            errors = cluster.run_cli("errors", root, check=False).stdout.strip()
            try:
                idle.close()
            except OSError:
                pass  # F6: it shared the discarded bytes.
        check_promise(data == OLD, f"another mount reads {len(data)} of the killed writer's {len(NEW)} bytes; `errors` prints {errors!r}")


run_case(kill_writer)
