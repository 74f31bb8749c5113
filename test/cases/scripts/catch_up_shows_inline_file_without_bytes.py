#!/usr/bin/env python3
"""G3, B4: a site that some rule excludes from another tree lists, during a catch-up, an unconfined small file that it cannot read.

The file and its directory were later deleted under `keep_versions: 0`. The control has no residency rule."""
from concurrent.futures import ThreadPoolExecutor
from operator_helpers import *


def check_catch_up():
    with Cluster(mount_count=1, bandwidth="20Mbit/s") as cluster:
        lon, path = cluster.get_mount("lon"), cluster.get_mount("mum") + "/tmp/job/manifest.json"
        cluster.apply_policy([dict(match="/tmp/**", keep_versions=0)] + ([] if IS_CONTROL else [dict(match="/finale/**", exclude_from=["mum"])]))
        cluster.run_cli("sync", cluster.get_mount("mum"))
        meta_nodes = list_node_names(cluster, "mum", "meta")
        stop_nodes(cluster, meta_nodes)
        time.sleep(2)
        os.makedirs(lon + "/tmp/job")
        write_file(lon + "/tmp/job/manifest.json", b"content")
        with ThreadPoolExecutor(16) as pool:  # These records separate the save from the deletion.
            list(pool.map(lambda index: [os.mkdir(f"{lon}/notes{index}")] + [os.setxattr(f"{lon}/notes{index}", "user.note", os.urandom(60_000)) for _ in range(20)], range(16)))
        shutil.rmtree(lon + "/tmp/job")
        wait_until(lambda: cluster.run_cli("sync", cluster.get_mount("van"), check=False).returncode == 0, 60)
        time.sleep(5)
        start_nodes(cluster, meta_nodes)
        assert poll_until(lambda: os.path.exists(path), 30), "the catch-up never showed the file"
        try:
            content = read_file(path)
        except FileNotFoundError:
            return "the file was deleted before the read"
        except OSError as error:
            raise Violation(f"stat succeeded, and the read failed: {error.strerror}")
        check_promise(content == b"content", f"the read returned {content}")


run_case(check_catch_up)
