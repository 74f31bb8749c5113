#!/usr/bin/env python3
# Expected to fail.
"""K1, G11: an overwrite through Samba changes the frame under another workstation's open read handle, and is refused if two have it open.

It needs smbd, smbclient and SHOTFS_SOURCE.
"""
from cluster import *
from clients_helpers import *

HALF_SIZE = 32768
OLD_FRAME, NEW_FRAME = b"1" * 2 * HALF_SIZE, b"2" * 2 * HALF_SIZE


def check_overwrite():
    with Cluster(mount_count=1) as cluster, SambaServer(cluster, cluster.get_mount("lon")) as server:
        gateway, problems = cluster.get_mount("lon"), []
        write_file(f"{cluster.work_directory}/new", NEW_FRAME)
        for reader_count in (1, 2):
            name = f"beauty.100{reader_count}.exr"
            write_file(f"{gateway}/{name}", OLD_FRAME)
            time.sleep(0.5)  # The kernel releases the write handle after close returns.
            readers = [SmbClient(server) for _ in range(reader_count)]
            handles = [reader.open_file(name) for reader in readers]
            content = readers[0].read_range(handles[0], 0, HALF_SIZE)
            if IS_CONTROL:  # The same overwrite on the same mount, by a Linux process.
                write_file(f"{gateway}/{name}", NEW_FRAME)
            else:
                command = ["smbclient", "//127.0.0.1/studio", "-N", "-p", str(server.port), "-s", server.config_path, "-c", f"put {cluster.work_directory}/new {name}"]
                result = subprocess.run(command, capture_output=True, text=True, timeout=60)
                if result.returncode != 0:
                    problems.append(f"with {reader_count} readers, smbclient put failed: {result.stdout.strip()}")
            content += readers[0].read_range(handles[0], HALF_SIZE, HALF_SIZE)
            if content != OLD_FRAME:
                problems.append(f"with {reader_count} reader, one handle read {content.count(b'1')} bytes of the old frame and {content.count(b'2')} of the new")
            for reader, handle in zip(readers, handles):
                reader.close_file(handle)
        check_promise(not problems, "; ".join(problems))


run_case(check_overwrite)
