#!/usr/bin/env python3
# Variant: --delayed
"""R20: after a file has left `durability: site`, `restore FILE` exits with 0 and does not undo its last overwrite.

With --delayed, placement cannot give most earlier versions their second location, which `restore` used to need.
With --control there is no rule."""
from clients_helpers import take_timestamp
from cluster import *

OLD_CONTENT, NEW_CONTENT = b"old" * 50_000, b"new" * 50_000


def check_restore():
    with Cluster(mount_count=1) as cluster:
        root = cluster.get_mount("lon")
        os.makedirs(root + "/scratch/v001")
        if not IS_CONTROL:
            cluster.apply_policy([dict(match="/scratch/**", durability="site")])
        for content in (OLD_CONTENT, NEW_CONTENT):
            write_file(root + "/scratch/v001/cache.vdb", content)
            write_file(root + "/scratch/v001/temporary", content)
            os.rename(root + "/scratch/v001/temporary", root + "/scratch/v001/renamed.vdb")
        os.rename(root + "/scratch/v001", root + "/v001")
        cluster.run_cli("restore", root + "/v001/cache.vdb")
        check_promise(read_file(root + "/v001/cache.vdb") == OLD_CONTENT, "restore exited with 0, and the file still has the content of its last overwrite")
        cluster.run_cli("restore", root + "/v001/renamed.vdb")
        check_promise(read_file(root + "/v001/renamed.vdb") == OLD_CONTENT, "restore exited with 0, and did not undo the replacement by a rename")

        # An overwrite with equal bytes is a change to undo, unless it also keeps the time and the file has moved since.
        os.mkdir(root + "/draft")
        for content in (OLD_CONTENT, NEW_CONTENT, NEW_CONTENT):
            write_file(root + "/draft/cache.vdb", content)
            write_file(root + "/copied", content)
            os.utime(root + "/copied", (1, 1))
        os.rename(root + "/draft", root + "/published")
        for name in ("published/cache.vdb", "copied"):
            cluster.run_cli("restore", f"{root}/{name}")
            check_promise(read_file(f"{root}/{name}") == NEW_CONTENT, f"restore of {name} skipped an overwrite with equal bytes")


def check_restore_before_placement():
    names = [f"cache{index}.vdb" for index in range(10)]  # A hash selects each second location, and only one of the three accepts copies.
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2) as cluster:
        root = cluster.get_mount("lon")
        if not IS_CONTROL:
            cluster.apply_policy([dict(match="/scratch/**", durability="site")])
        paths = [f"{root}/scratch/{directory}/{name}" for directory in ("moved", "kept") for name in names]
        for path in paths:
            os.makedirs(os.path.dirname(path), exist_ok=True)
            write_file(path, OLD_CONTENT + os.path.basename(path).encode())
            os.chmod(path, 0o640)
        timestamp = take_timestamp()
        for path in paths:
            write_file(path, NEW_CONTENT)
            os.chmod(path, 0o664)
        for volume in ("van-volume-1", "van-volume-2", "mum-volume-1", "mum-volume-2"):
            cluster.run_dev("kill", volume)

        def check_files_restored(directory, expected_mode, *commands):
            inodes = [os.stat(f"{directory}/{name}").st_ino for name in names]
            for arguments in commands:
                result = cluster.run_cli("restore", *arguments, check=False)
                check_promise(result.returncode == 0, f"restore {arguments} failed: {result.stderr}")
            for name, inode in zip(names, inodes):
                path = f"{directory}/{name}"
                check_promise(read_file(path) == OLD_CONTENT + name.encode(), f"{path} lacks its earlier content")
                check_promise((os.stat(path).st_ino, os.stat(path).st_mode & 0o777) == (inode, expected_mode), f"{path} has another inode or mode: {os.stat(path)}")
                instances = json.loads(cluster.run_cli("where", path, "--json").stdout)["instances"]
                check_promise(len(instances) >= 2, f"{path} has one location: {instances}")

        os.rename(root + "/scratch/moved", root + "/moved")
        check_files_restored(root + "/moved", 0o664, *([f"{root}/moved/{name}"] for name in names))
        cluster.apply_policy([])
        check_files_restored(root + "/scratch/kept", 0o640, [root + "/scratch/kept", "--at", timestamp])


run_case(check_restore_before_placement if "--delayed" in sys.argv else check_restore)
