#!/usr/bin/env python3
"""G15, G16, F21: lon takes over a lock of van, which is cut off. The holder must then change nothing, even in van's
own directory, and other programs on its mount must be able to save after the cut.

With --control lon does not ask for the lock, so the holder keeps it.
"""
import fcntl, multiprocessing
from cluster import *
from meta_helpers import *


def render_frame(path, connection):
    data = os.urandom(20_000_000)
    with open(path, "wb", buffering=0) as file:
        file.write(data)
        connection.send("written")
        connection.recv()
    assert read_file(path) == data


def check_holder():
    with Cluster(mount_count=1) as cluster:
        lon, van = cluster.get_mount("lon"), cluster.get_mount("van")
        os.mkdir(van + "/van")
        write_file(lon + "/lock", b"")
        sync_sites(cluster, "van")
        connection, child_connection = multiprocessing.Pipe()
        renderer = multiprocessing.Process(target=render_frame, args=(van + "/van/frame", child_connection), daemon=True)
        renderer.start()
        connection.recv()
        with subprocess.Popen(["flock", van + "/lock", "bash"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as holder:
            def run_as_holder(command):
                print(command + "; echo $?", file=holder.stdin, flush=True)
                return int(holder.stdout.readline()) == 0

            check_promise(run_as_holder(f"mkdir {van}/van/before"), "the holder could not create a directory before the cut")
            cluster.run_dev("partition", "van")
            with open(lon + "/lock") as lock:
                if IS_CONTROL:
                    time.sleep(32)
                else:
                    error, duration = call_timed(fcntl.flock, lock, fcntl.LOCK_EX)
                    check_promise(not error, f"a wait at lon for van's lock gave '{describe_error(error)}' after {duration:.0f} s")
                    check_promise(not run_as_holder(f"mkdir {van}/van/during"), "van's holder created a directory while lon had the lock")
                cluster.run_dev("heal")
                for command in (f"mkdir {van}/van/after", f"cp /etc/passwd {van}/van/file", f"cp /etc/passwd {van}/file"):
                    if IS_CONTROL:
                        check_promise(poll_until(lambda: run_as_holder(command), 30), f"after the cut, the holder failed: {command}")
                    else:
                        check_promise(not run_as_holder(command), f"after the cut, and while lon had the lock, van's holder ran: {command}")
        check_promise(poll_until(lambda: not call_timed(write_file, van + "/probe", b"probe")[0], 60), "van's mount cannot save after the cut")
        connection.send("close")
        renderer.join()
        check_promise(renderer.exitcode == 0, "a frame that another program had open during the cut was not saved")


if __name__ == "__main__":
    run_case(check_holder)
