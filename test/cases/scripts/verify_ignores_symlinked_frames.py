#!/usr/bin/env python3
# Expected to fail.
"""C3: `verify` counts symbolic links as frames but never reads them, so it exits with 0 for a sequence that cannot be read."""
import os
from cluster import *


def check_verification():
    with Cluster(mount_count=1) as cluster:
        root, marker = cluster.get_mount("lon"), os.urandom(32)
        os.mkdir(f"{root}/work")
        os.mkdir(f"{root}/publish")
        for number in (1001, 1002, 1003):
            name = f"beauty.{number}.exr"
            write_file(f"{root}/work/{name}", os.urandom(100_000) + (marker if number == 1002 else b"") + os.urandom(100_000))
            if IS_CONTROL:
                os.rename(f"{root}/work/{name}", f"{root}/publish/{name}")
            else:
                os.symlink(f"../work/{name}", f"{root}/publish/{name}")
        corrupted_count = 0
        for directory, _, names in os.walk(cluster.directory + "/data"):  # Corrupt every stored copy of frame 1002.
            for path in (os.path.join(directory, name) for name in names if "-volume-" in directory or "/bucket" in directory):
                offset = read_file(path).find(marker) if os.path.isfile(path) else -1
                if offset >= 0:
                    with open(path, "r+b") as stored:
                        stored.seek(offset)
                        stored.write(bytes(32))
                    corrupted_count += 1
        assert corrupted_count >= 2, corrupted_count
        published = cluster.get_mount("van") + "/publish"
        result = cluster.run_cli("verify", published, "--frames", "1001-1003", check=False)
        try:
            read_file(f"{published}/beauty.1002.exr")
        except OSError as error:
            check_promise(result.returncode != 0, f"verify exited with 0 ({result.stdout.strip()}), but reading frame 1002 gives {error.strerror}")
            return f"verify exited with {result.returncode}"
        raise RuntimeError("frame 1002 is still readable")


run_case(check_verification)
