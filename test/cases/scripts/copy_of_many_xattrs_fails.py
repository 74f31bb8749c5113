#!/usr/bin/env python3
"""F26: `shotfs cp` and `import` fail on a file with 4,200 xattrs, which is within the limits. With --control it has 100."""
from limits_helpers import *

XATTR_NAMES = {f"user.{index}" for index in range(100 if IS_CONTROL else 4200)}


def check_copies():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster:
        source = cluster.get_mount("lon") + "/source"
        with open(source, "wb") as file:
            file.write(b"frame")
            for name in XATTR_NAMES:
                os.setxattr(file.fileno(), name, b"")
        for command in ("cp", "cp", "import", "import"):  # The second of each overwrites.
            os.utime(source)
            destination = f"{cluster.get_mount('lon')}/{command}"
            result = cluster.run_cli(command, source, destination, check=False)
            check_promise(result.returncode == 0, result.stderr.strip())
            check_promise(set(os.listxattr(destination)) == XATTR_NAMES and read_file(destination) == b"frame", f"`{command}` left another file")
            check_promise(os.stat(destination).st_mtime_ns == os.stat(source).st_mtime_ns, f"`{command}` changed the modification time")


run_case(check_copies)
