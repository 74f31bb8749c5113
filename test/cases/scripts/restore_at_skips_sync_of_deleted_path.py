#!/usr/bin/env python3
# Expected to fail.
"""R19: for a deleted PATH, `restore --at` skips the sync: its dry run passes although an owner is unreachable, and the restore stops halfway."""
import os, shutil
from cluster import *
from clients_helpers import *


def check_restore():
    with Cluster(mount_count=1) as cluster:
        shot, remote_shot = cluster.get_mount("lon") + "/shot", cluster.get_mount("van") + "/shot"
        os.mkdir(shot)
        write_file(f"{shot}/manifest.json", b"{}")
        cluster.run_cli("sync", remote_shot)
        os.mkdir(f"{remote_shot}/frames")  # van owns it.
        write_file(f"{remote_shot}/frames/beauty.1001.exr", b"frame")
        cluster.run_cli("sync", shot)
        past_time = take_timestamp()
        if IS_CONTROL:
            os.unlink(f"{shot}/manifest.json")
            os.unlink(f"{shot}/frames/beauty.1001.exr")
        else:
            shutil.rmtree(shot)
        time.sleep(12)  # Borrowed objects return.
        cluster.run_dev("partition", "van")
        list_tree = lambda: sorted(os.walk(shot))
        previous_tree = list_tree()
        results = [cluster.run_cli("restore", shot, "--at", past_time, *flags, check=False) for flags in (["--dry-run"], [])]
        exit_codes = [result.returncode for result in results]
        check_promise(exit_codes == [0, 0] or exit_codes == [1, 1] and list_tree() == previous_tree,
                      f"the dry run and the restore exited with {exit_codes}: {results[1].stderr.strip()}")
        return exit_codes


run_case(check_restore)
