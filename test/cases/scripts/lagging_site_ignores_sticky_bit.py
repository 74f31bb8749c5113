#!/usr/bin/env python3
"""F18, G2: a user at a lagging site replaces, removes or moves another user's saved file in a sticky directory.

The lag is the 0.5 s delay of van's links. With --control van syncs first."""
import os
from cluster import *
from access_helpers import *

ROUND_TRIPS = dict(lon=dict(van=1000, mum=2, bucket=6), van=dict(mum=1000, bucket=6), mum=dict(bucket=6))


def check_sticky_directory():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, round_trip_ms=ROUND_TRIPS) as cluster, UserProcess(ALICE_UID, 0o077) as alice, UserProcess(BOB_UID) as bob:
        lon, van, violations = cluster.get_mount("lon") + "/shared", cluster.get_mount("van") + "/shared", []
        create_directory(lon, 0o1777)
        for name in ("source", "removed", "moved"):
            bob.run_call(write_file, f"{lon}/{name}", b"from bob")
        calls = dict(replaced=(os.rename, van + "/source", van + "/replaced"), removed=(os.remove, van + "/removed"), moved=(os.rename, van + "/moved", van + "/other"))
        for name, call in calls.items():
            cluster.run_cli("sync", cluster.get_mount("van"))
            bob.try_call(os.remove, f"{lon}/{name}")
            alice.run_call(write_file, f"{lon}/{name}", b"private", os.O_EXCL)
            if IS_CONTROL:
                cluster.run_cli("sync", van)
            error = bob.try_call(*call)
            if alice.try_call(read_file, f"{lon}/{name}") != b"private":
                violations.append(f"{name} (error {error})")
        check_promise(not violations, f"in a mode-1777 directory, uid {BOB_UID} {', '.join(violations)} a saved file of uid {ALICE_UID}")


run_case(check_sticky_directory)
