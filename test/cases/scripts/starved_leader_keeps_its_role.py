#!/usr/bin/env python3
"""B3, G5: a meta leader that runs for a tenth of the time keeps its role, because no stall is long enough for an election."""
import os, signal, threading, time
from cluster import *
from meta_helpers import *
from event_helpers import wait_for_site_field

STOP_SECONDS, RUN_SECONDS, HANDOVER_TIMEOUT = 0.135, 0.015, 60


def check_handover():
    with Cluster(mount_count=1) as cluster:
        leader, stop = wait_for_site_field(cluster, "lon", "leader"), threading.Event()
        pid = cluster.list_nodes()[leader]["pid"]

        def throttle_leader():
            while not stop.wait(RUN_SECONDS):
                os.kill(pid, signal.SIGSTOP)
                time.sleep(STOP_SECONDS)
                os.kill(pid, signal.SIGCONT)

        throttler, start_time, current = threading.Thread(target=throttle_leader), time.monotonic(), leader
        throttler.start()
        try:
            while current == leader and time.monotonic() < start_time + HANDOVER_TIMEOUT:
                time.sleep(0.5)
                current = get_leader(cluster, "lon") or leader
        finally:
            stop.set()
            throttler.join()
        check_promise(current != leader, f"{leader} still leads after {HANDOVER_TIMEOUT} s")
        return f"{current} took over within {time.monotonic() - start_time:.1f} s"


run_case(check_handover)
