#!/usr/bin/env python3
# Expected to fail.
"""C9: after its site recovers from the loss of its meta disks, a watch cursor is accepted and skips manifests that are saved afterwards."""
import os, shutil
from cluster import *
from clients_helpers import *

MANIFEST_COUNT = 5


def check_cursor():
    with Cluster(mount_count=1) as cluster:
        root, match = cluster.get_mount("van"), ("--match", "**/manifest*.json")
        os.mkdir(f"{root}/shows")
        write_file(f"{root}/shows/first", b"durable")
        with Watcher(cluster, f"{root}/shows", *match) as watcher:
            if not IS_CONTROL:
                cluster.run_dev("partition", "van")
            for index in range(100):  # While van is cut off, these records reach no other site.
                os.mkdir(f"{root}/shows/directory{index}")
            time.sleep(1)
            cursor = watcher.stop()
        cluster.run_dev("kill", "van")
        for index in (1, 2, 3):
            shutil.rmtree(cluster.get_data_directory(f"van-meta-{index}"))
        cluster.run_dev("heal")
        cluster.run_dev("start", "van", "--", "--restored")
        assert wait_until(lambda: cluster.run_cli("sync", f"{root}/shows", check=False).returncode == 0, 60, 1)
        paths = [f"/shows/manifest{index}.json" for index in range(MANIFEST_COUNT)]
        with Watcher(cluster, f"{root}/shows", *match, "--cursor", cursor) as resumed:
            for path in paths:
                write_file(root + path, b"{}")
            resumed.wait_for_path(paths[-1], 10)
            if resumed.process.poll() == 1:
                return "the cursor was refused"
        skipped = [path for path in paths if ("saved", path) not in resumed.list_changes()]
        check_promise(not skipped, f"the watch accepted cursor {cursor} and kept running, but skipped {len(skipped)} of {MANIFEST_COUNT} manifests saved after it resumed")


run_case(check_cursor)
