#!/usr/bin/env python3
"""B4, G11, docs/samba.md: a workstation that holds a byte-range lock and disconnects or logs off leaves its partial file as the current version.

smbd unlocks before it closes, and the unlock saves. --control takes no lock. It needs smbd and SHOTFS_SOURCE."""
from cluster import *
from clients_helpers import *

OLD_FRAME, NEW_FRAME = b"o" * 60_000, b"n" * 60_000
ENDINGS = dict(
    disconnect=lambda client: client.connection.shutdown(socket.SHUT_RDWR),
    logoff=lambda client: client.send_request(2, struct.pack("<H2x", 4)),
    tree_disconnect=lambda client: client.send_request(4, struct.pack("<H2x", 4)),
)


def check_endings():
    with Cluster() as cluster, SambaServer(cluster, cluster.get_mount("lon")) as server:
        partial_sizes = {}
        for name, end_session in ENDINGS.items():
            other_path = f"{cluster.get_mount('lon', 2)}/{name}.psd"
            write_file(other_path, OLD_FRAME)
            client = SmbClient(server)
            handle = client.open_file(name + ".psd", client.WRITE_ACCESS, client.OVERWRITE_IF)
            if not IS_CONTROL:
                client.lock_range(handle, 0x7FFFFF00, 1)  # As OLE compound files do.
            client.write_range(handle, NEW_FRAME[:20_000])
            assert read_file(other_path) == OLD_FRAME
            end_session(client)
            if poll_until(lambda: read_file(other_path) != OLD_FRAME, 2):
                partial_sizes[name] = len(read_file(other_path))
        check_promise(not partial_sizes, f"another mount reads these sizes of {len(NEW_FRAME)} bytes: {partial_sizes}")


run_case(check_endings)
