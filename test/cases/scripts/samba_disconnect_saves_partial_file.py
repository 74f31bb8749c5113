#!/usr/bin/env python3
"""B4, G11 (known bug 24): a workstation that disconnects during an overwrite leaves its partial file as the current version.

--control finishes the file and closes it first. It needs smbd and SHOTFS_SOURCE.
"""
from cluster import *
from clients_helpers import *

OLD_FRAME, NEW_FRAME = b"o" * 60_000, b"n" * 60_000


def check_disconnect():
    with Cluster() as cluster, SambaServer(cluster, cluster.get_mount("lon")) as server:
        other_path = cluster.get_mount("lon", 2) + "/frame.exr"
        write_file(other_path, OLD_FRAME)
        client = SmbClient(server)
        handle = client.open_file("frame.exr", client.WRITE_ACCESS, client.OVERWRITE_IF)
        client.write_range(handle, NEW_FRAME[:20_000])
        if IS_CONTROL:
            client.write_range(handle, NEW_FRAME[20_000:], 20_000)
            client.close_file(handle)
        client.connection.shutdown(socket.SHUT_RDWR)
        is_partial = poll_until(lambda: read_file(other_path) not in (OLD_FRAME, NEW_FRAME), 4)
        check_promise(not is_partial, f"another mount reads {len(read_file(other_path))} of {len(NEW_FRAME)} bytes")


run_case(check_disconnect)
