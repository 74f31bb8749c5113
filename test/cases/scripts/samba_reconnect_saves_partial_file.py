#!/usr/bin/env python3
"""B4, G11, docs/samba.md: a workstation that loses its network during an overwrite and reconnects leaves its partial file as the current version.

The gateway gets no FIN or RST, so the old connection stays open. The new session names the old one in PreviousSessionId
(MS-SMB2 3.2.4.2.3), and the old smbd closes its files. --control ends the old connection first. It needs smbd and SHOTFS_SOURCE.
The same holds for a logoff and a tree disconnect. Earlier requests leave their return addresses on smbd's stack, so those are mixed in.
"""
import hmac
from cluster import *
from clients_helpers import *

OLD_FRAME, NEW_FRAME = b"o" * 60_000, b"n" * 60_000
PASSWORD, PASSWORD_MD4 = "password", bytes.fromhex("8846f7eaee8fb117ad06bdd830b7586c")


class AuthenticatedClient(SmbClient):
    """Logs in as root with NTLMv2, because Samba ignores the PreviousSessionId of a guest."""

    def __init__(self, server, previous_session_id=0):
        self.previous_session_id, self.challenge = previous_session_id, None
        super().__init__(server)

    def send_request(self, command, body):
        if command != 1:  # SESSION_SETUP
            return super().send_request(command, body)
        token = self.build_authentication() if self.challenge else body[24:]
        response = super().send_request(1, struct.pack("<HBBIIHHQ", 25, 0, 1, 0, 0, 88, len(token), self.previous_session_id) + token)
        self.challenge = response[8:]

    def build_authentication(self):
        key, user = hmac.digest(PASSWORD_MD4, "ROOT".encode("utf-16-le"), "md5"), "root".encode("utf-16-le")
        target_length, target_offset = struct.unpack_from("<H2xI", self.challenge, 40)
        blob = struct.pack("<BB6xQ8s4x", 1, 1, 0, os.urandom(8)) + self.challenge[target_offset:target_offset + target_length]
        response = hmac.digest(key, self.challenge[24:32] + blob, "md5") + blob
        fields = [(0, 64), (len(response), 64), (0, 64), (len(user), 64 + len(response)), (0, 64), (0, 64)]
        header = b"".join(struct.pack("<HHI", length, length, offset) for length, offset in fields)
        return b"NTLMSSP\0" + struct.pack("<I", 3) + header + struct.pack("<I", 0x205) + response + user


def check_reconnect():
    with Cluster() as cluster, SambaServer(cluster, cluster.get_mount("lon")) as server:
        subprocess.run(["smbpasswd", "-c", server.config_path, "-s", "-a", "root"], input=f"{PASSWORD}\n" * 2, text=True, capture_output=True, check=True)
        other_path = cluster.get_mount("lon", 2) + "/frame.exr"
        write_file(other_path, OLD_FRAME)
        client = AuthenticatedClient(server)
        client.write_range(client.open_file("frame.exr", client.WRITE_ACCESS, client.OVERWRITE_IF), NEW_FRAME[:20_000])
        if IS_CONTROL:
            client.connection.shutdown(socket.SHUT_RDWR)
            time.sleep(1)
        AuthenticatedClient(server, client.session_id)
        is_partial = poll_until(lambda: read_file(other_path) != OLD_FRAME, 4)
        check_promise(not is_partial, f"another mount reads {len(read_file(other_path))} of {len(NEW_FRAME)} bytes")
        check_session_ends(server, other_path)


def check_session_ends(server, other_path):
    logoff, tree_disconnect = 2, 4
    for command in (logoff, tree_disconnect, None):
        client = AuthenticatedClient(server)
        for content in (NEW_FRAME, OLD_FRAME):
            for earlier_command in (logoff, tree_disconnect):
                client.open_file("frame.exr")
                client.send_request(earlier_command, struct.pack("<H2x", 4))
                client.session_id, client.challenge = 0, None
                client.connect_share()
                handle = client.open_file("frame.exr", client.WRITE_ACCESS, client.OVERWRITE_IF)
                client.write_range(handle, content)
                client.close_file(handle)
                check_promise(read_file(other_path) == content, "a closed file was not saved")
        client.write_range(client.open_file("frame.exr", client.WRITE_ACCESS, client.OVERWRITE_IF), NEW_FRAME[:20_000])
        if command:
            client.send_request(command, struct.pack("<H2x", 4))
        else:
            AuthenticatedClient(server, client.session_id)
        is_partial = poll_until(lambda: read_file(other_path) != OLD_FRAME, 1)
        check_promise(not is_partial, f"command {command} published {len(read_file(other_path))} of {len(NEW_FRAME)} bytes")


run_case(check_reconnect)
