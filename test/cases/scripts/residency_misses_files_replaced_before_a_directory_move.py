#!/usr/bin/env python3
# Expected to fail.
"""R12, R20: a file that was replaced or deleted before its directory was renamed escapes a later residency rule, although
`versions` lists it under the confined path. The excluded site keeps its bytes, and `restore` is refused at every site.

With --control the directory is renamed first."""
from storage_helpers import *


def check_moved_directory():
    with Cluster(mount_count=1) as cluster:
        lon, content = cluster.get_mount("lon"), os.urandom(200_000)
        directory = lon + "/sh900"
        os.mkdir(directory)
        if IS_CONTROL:
            os.rename(directory, directory := lon + "/finale")
        write_file(directory + "/edit.mov", content)
        write_file(directory + "/edit.tmp", b"second cut")
        os.rename(directory + "/edit.tmp", directory + "/edit.mov")
        os.rename(directory, lon + "/finale")
        cluster.apply_policy([dict(match="/finale/**", confine_to=["lon", "van"])])
        cluster.run_cli("wait", lon + "/finale", "--timeout", "90s")
        listed_count = cluster.run_cli("versions", lon + "/finale/edit.mov").stdout.count("\n")
        paths = [os.path.relpath(path, cluster.directory) for path in list_files_containing(cluster.get_data_directory("mum-*"), content[:32])]
        restore = cluster.run_cli("restore", lon + "/finale/edit.mov", check=False)
        check_promise(
            not paths and restore.returncode == 0,
            f"`versions` lists {listed_count} entries; after `wait`, mum has the first in {paths}; restore at lon: {restore.stderr.strip() or 'ok'}",
        )


run_case(check_moved_directory)
