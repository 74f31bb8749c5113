#!/usr/bin/env python3
"""F12, E1: on SIGTERM the mount does not finish an fsync in progress. The call fails, and its bytes are neither saved nor kept.

--control has a close in progress instead.
"""
import signal
from cluster import *
from saves_helpers import *
from failpoint_helpers import FailpointCluster

FRAME_SIZE = 8 << 20


def check_sigterm():
    with FailpointCluster(bandwidth="20Mbit/s") as cluster:
        path, other_path = get_paths(cluster, "frame.exr")
        mount_pid = cluster.list_nodes()["lon-mount-1"]["pid"]
        writer = start_child(f"""
            descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
            os.write(descriptor, os.urandom({FRAME_SIZE}))
            wait_for_parent()
            try:
                os.{"close" if IS_CONTROL else "fsync"}(descriptor)
                print("success")
            except OSError as error:
                print(error)
        """, path)
        with cluster.create_failpoint("lon-mount-1", "before-store") as failpoint:
            os.write(writer.stdin.fileno(), b"\n")
            failpoint.wait_until_held()
            os.kill(mount_pid, signal.SIGTERM)  # The upload takes over 3 s.
        result = finish_child(writer).decode().strip()
        wait_until(lambda: cluster.list_nodes()["lon-mount-1"]["state"] != "running", 40)
        cluster.run_dev("start", "lon-mount-1")
        saves = json.loads(cluster.run_cli("errors", cluster.get_mount("lon"), "--json", check=False).stdout)["failed_saves"]
        is_saved = poll_until(lambda: os.path.exists(other_path) and os.path.getsize(other_path) == FRAME_SIZE, 5)
        check_promise(result == "success" and is_saved, f"the call gave {result!r}; saved: {is_saved}; failed saves after a restart: {saves}")


run_case(check_sigterm)
