#!/usr/bin/env python3
# Expected to fail.
"""S6, G6: a volume that restarts on a file system which another program has filled neither serves its chunks nor exits.
It retries an index flush in a busy loop, and logs an error for each attempt. The script needs root, for a tmpfs.

With --control the file system keeps its free space."""
import socket
from storage_helpers import *


def check_restart():
    with Cluster(mount_count=1, sites=["lon"], round_trip_ms=dict(lon=dict(bucket=10))) as cluster:
        name = "lon-volume-1"
        directory, log_path = cluster.get_data_directory(name), cluster.work_directory + "/restart.log"
        host, port = cluster.list_nodes()[name]["address"].split(":")
        erase_volume(cluster, name)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "tmpfs", directory], check=True)
        process = None
        try:
            cluster.run_dev("start", name)
            time.sleep(3)
            for index in range(10):
                write_file(f"{cluster.get_mount('lon')}/frame{index}", os.urandom(200_000))
            if not IS_CONTROL:
                assert time_call(write_file, directory + "/other", bytes(64 * MEBIBYTE))[0] == "ENOSPC"
            cluster.run_dev("kill", name)
            with open(log_path, "wb") as log:
                process = subprocess.Popen([cluster.binary, "volume", "--name", name], env=cluster.env, stdout=log, stderr=log)

            def is_listening():
                with socket.socket() as connection:
                    return connection.connect_ex((host, int(port))) == 0

            has_outcome = wait_until(lambda: process.poll() is not None or is_listening(), 30, 0.5)
            line_count = read_file(log_path).count(b"\n")
            check_promise(has_outcome and line_count < 1000, f"after 30 s the volume has neither started listening nor exited, and has logged {line_count} lines")
        finally:
            if process:
                process.kill()
                process.wait()
            cluster.run_dev("kill", name, check=False)
            subprocess.run(["umount", "--lazy", directory])


run_case(check_restart)
