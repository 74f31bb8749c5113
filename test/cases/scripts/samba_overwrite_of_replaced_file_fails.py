#!/usr/bin/env python3
"""F22: an SMB client overwrites a whole file, which another mount deletes or replaces by rename meanwhile. Its CLOSE fails, instead of creating the file again.
With --control a program on the gateway overwrites it with O_TRUNC."""
from clients_helpers import *
from limits_helpers import *


def replace_file(path):
    write_file(path + ".tmp", b"other")
    os.rename(path + ".tmp", path)


def check_overwrites():
    violations = []
    with Cluster(**NEAR_SITES) as cluster, SambaServer(cluster, cluster.get_mount("lon")) as server:
        client = SmbClient(server)
        for change in (os.unlink, replace_file):
            name = change.__name__
            other_path = f"{cluster.get_mount('lon', 2)}/{name}"
            write_file(other_path, b"previous")
            if IS_CONTROL:
                with open(f"{cluster.get_mount('lon')}/{name}", "wb", buffering=0) as file:
                    file.write(b"scene")
                    change(other_path)
            else:
                handle = client.open_file(name, SmbClient.WRITE_ACCESS, SmbClient.OVERWRITE_IF)
                client.write_range(handle, b"scene")
                change(other_path)
                try:
                    client.close_file(handle)
                except SmbError as error:
                    violations.append(f"after {name}, CLOSE gave status {error}")
                    continue
            check_promise(read_file(other_path) == b"scene", f"after {name}, the overwrite is lost")
    check_promise(not violations, "; ".join(violations))


run_case(check_overwrites)
