#!/usr/bin/env python3
"""G5, B13: the first call with ".." after another mount has moved a directory uses the new parent,
whether the mount was idle, had just read the directory's attributes, or held delegations."""
from cluster import *


def check_first_call():
    with Cluster() as cluster:
        for state in ("idle", "recent", "delegated"):
            root, other_root = (f"{cluster.get_mount('lon', index)}/{state}" for index in (1, 2))
            os.makedirs(root + "/live/shot/frames")
            os.mkdir(root + "/omitted")
            source, destination = "live", "omitted"
            for start, relative_path in (("shot", "../cut"), ("shot/frames", "../../cut")):
                for parent in (source, destination):
                    write_file(f"{root}/{parent}/cut", b"")
                descriptor = os.open(f"{root}/{source}/{start}", os.O_RDONLY)
                try:
                    deadline = time.monotonic() + 1.5
                    while state == "delegated" and time.monotonic() < deadline:
                        os.stat(f"{root}/{source}/{start}")
                    os.rename(f"{other_root}/{source}/shot", f"{other_root}/{destination}/shot")
                    time.sleep(3 if state == "idle" else 0)
                    os.unlink(relative_path, dir_fd=descriptor)
                finally:
                    os.close(descriptor)
                check_promise(os.listdir(f"{root}/{source}") == ["cut"], f"{state}: unlink of {relative_path} removed the file of the old parent")
                source, destination = destination, source


run_case(check_first_call)
