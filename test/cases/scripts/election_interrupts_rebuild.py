#!/usr/bin/env python3
# Variant: log
"""O14, O15: the only site, restored with --restored, never serves if its leader changes during the automatic rebuild.

The leader is paused while it downloads the checkpoint or, with the argument `log`, the segments after it."""
import threading
from operator_helpers import *
from meta_helpers import get_leader
from storage_helpers import start_bucket_proxy
from event_helpers import wait_for_site_field


def check_interrupted_rebuild():
    has_read_page, is_blocked, is_released = threading.Event(), threading.Event(), threading.Event()

    def intercept(handler, forward):
        is_download = lambda kind: handler.command == "GET" and f"/archive-v1/1/{kind}/" in handler.path
        if is_download("pages"):
            has_read_page.set()
        if has_read_page.is_set() and is_download("log" if "log" in sys.argv else "pages"):
            is_blocked.set()
            is_released.wait()
        return forward()

    with Cluster(mount_count=1, **ONE_SITE) as cluster:
        start_bucket_proxy(cluster, intercept)
        shot, names = cluster.get_mount("lon") + "/shot", list_node_names(cluster, "lon", "meta")
        frames = write_frames(shot, 2, prefix="earlier")
        back_up_meta_nodes(cluster, "lon")
        frames |= write_frames(shot, 2)
        stop_nodes(cluster, names)
        restore_meta_disks(cluster, "lon")
        start_nodes(cluster, names, "--restored")
        assert is_blocked.wait(60), "the rebuild has not begun"
        if not IS_CONTROL:
            time.sleep(1)  # The checkpoint is installed, unless its download is the blocked one.
            leader = wait_for_site_field(cluster, "lon", "leader")
            cluster.run_dev("pause", leader)
            assert poll_until(lambda: get_leader(cluster, "lon") not in (leader, "", None), 60), "no other leader was elected"
            cluster.run_dev("resume", leader)
        is_released.set()
        is_ready = poll_until(lambda: get_site_status(cluster, "lon")["state"] == "ready", 60, 0.5)
        check_promise(is_ready, f"lon does not serve 60 s after the election: {get_status(cluster)['problems']}")
        restart_mount(cluster, "lon")
        failures = list_unreadable_files(shot, frames)
        check_promise(not failures, f"saved frames are unreadable: {failures}")


run_case(check_interrupted_rebuild)
