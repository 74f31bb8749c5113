#!/usr/bin/env python3
"""G11, C12: with a key, `import` from a mount saves the unsaved part of a frame that is being written, and exits with 0.

With --control it runs without a key, and reports the file."""
from cluster import *
from clients_helpers import *


def check_import():
    with Cluster(mount_count=1) as cluster:
        root = cluster.get_mount("lon")
        os.mkdir(root + "/work")
        write_file(root + "/work/beauty.1001.exr", b"first render, complete")
        with open(root + "/work/beauty.1001.exr", "wb", buffering=0) as frame:
            frame.write(b"second render, ")
            result = cluster.run_cli("import", root + "/work", root + "/publish", check=False, **(WITHOUT_KEY if IS_CONTROL else {}))
            frame.write(b"complete")
        copy_path = cluster.get_mount("van") + "/publish/beauty.1001.exr"
        cluster.run_cli("sync", cluster.get_mount("van"))
        content = read_file(copy_path) if os.path.exists(copy_path) else None
        check_promise(content is None or content.endswith(b"complete"), f"import exited with {result.returncode}, and van reads {content!r}, which was never a version")


run_case(check_import)
