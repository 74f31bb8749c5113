#!/usr/bin/env python3
"""R12: `wait` returns while an excluded site has the bytes of a tree that was deleted before the rule.

With --control the confined directory remains."""
from storage_helpers import *


def check_deleted_tree():
    with Cluster(mount_count=1) as cluster:
        show, content = cluster.get_mount("mum") + "/show", os.urandom(200_000)
        os.makedirs(show + "/finale")
        write_file(show + "/finale/edit.mov", content)
        os.remove(show + "/finale/edit.mov")
        if not IS_CONTROL:
            os.rmdir(show + "/finale")
        cluster.apply_policy([dict(match="/show/finale/**", confine_to=["lon", "van"])])
        cluster.run_cli("wait", show, "--timeout", "120s")
        paths = list_files_containing(cluster.get_data_directory("mum-*"), content[:32])
        check_promise(not paths, f"after `wait`, mum has the deleted file in {paths}")


run_case(check_deleted_tree)
