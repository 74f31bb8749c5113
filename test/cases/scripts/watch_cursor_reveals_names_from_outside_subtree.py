#!/usr/bin/env python3
# Expected to fail.
"""A3: a resumed watch gives a subtree certificate the history that a directory had before it was moved into the subtree."""
import json, shutil, subprocess
from cluster import *


def list_watch_events(path, *flags):
    output = subprocess.run(["timeout", "3", BINARY, "watch", path, "--json", *flags], capture_output=True, text=True).stdout
    return [json.loads(line) for line in output.splitlines()]


def check_resumed_watch():
    with Cluster(mount_count=1) as cluster:
        root, subtree_mount, bundle = cluster.get_mount("lon"), cluster.work_directory + "/vendor", cluster.work_directory + "/bundle"
        os.mkdir(root + "/vendor")
        os.mkdir(subtree_mount)
        cluster.run_cli("cert", "issue", "vendor", "--site", "lon", "--subtree", "/vendor", "--read-only")
        shutil.copytree(cluster.directory + "/bundles/vendor", bundle)  # It lacks the administrator's key.
        mount = subprocess.Popen([BINARY, "mount", subtree_mount, "--config", bundle + "/shotfs.yaml", "--name", "vendor", "--no-fanout",
                                  "--cache-dir", cluster.work_directory + "/cache"], stderr=subprocess.DEVNULL)
        try:
            assert wait_until(lambda: os.path.ismount(subtree_mount), 30)
            cursor = list_watch_events(subtree_mount)[0]["cursor"]
            os.makedirs(root + "/internal/shot")
            write_file(root + "/internal/shot/hero_dies.mov", b"embargoed")
            os.unlink(root + "/internal/shot/hero_dies.mov")
            (shutil.copytree if IS_CONTROL else os.rename)(root + "/internal/shot", root + "/vendor/shot")
            assert "hero_dies" not in cluster.run_cli("versions", subtree_mount + "/shot").stdout
            events = list_watch_events(subtree_mount, "--cursor", cursor)
        finally:
            mount.terminate()
            mount.wait(60)
        leaked_events = [(event["type"], event["path"], event.get("size")) for event in events if "hero_dies" in event.get("path", "")]
        check_promise(not leaked_events, f"the subtree's watch printed {leaked_events}, a file that was never inside the subtree")


run_case(check_resumed_watch)
