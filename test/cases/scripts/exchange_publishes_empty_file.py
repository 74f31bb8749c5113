#!/usr/bin/env python3
# Expected to fail.
"""F2, G11, F18: RENAME_EXCHANGE saves an open file that is its second argument without the written pages, so it is published empty."""
import os
from cluster import *
from names_helpers import exchange_names


def check_exchange():
    with Cluster() as cluster:
        root, other_root = cluster.get_mount("lon"), cluster.get_mount("lon", 2)
        write_file(root + "/manifest", b"version 1")
        descriptor = os.open(root + "/manifest.new", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644)
        os.write(descriptor, b"version 2")
        paths = [root + "/manifest", root + "/manifest.new"]
        exchange_names(*(reversed(paths) if IS_CONTROL else paths))
        content = read_file(other_root + "/manifest")
        os.close(descriptor)
        check_promise(content == b"version 2", f"after the exchange returned, another mount read {content!r}, expected b'version 2'")


run_case(check_exchange)
