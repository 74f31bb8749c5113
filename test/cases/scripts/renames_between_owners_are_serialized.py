#!/usr/bin/env python3
# Expected to fail.
"""F25, B3, B7: renames from one site's directory into another site's run one per WAN round trip, and fail in a burst.

300 tasks at van each move a finished frame from van's staging directory into lon's shot directory. A second later
mum publishes a manifest there in the same way. The control lets lon own the staging directories.
"""
import collections, os, time
from concurrent.futures import ThreadPoolExecutor
from cluster import *
from meta_helpers import *

FRAME_COUNT = 300
MOUNT_COUNT = 3


def check_renames():
    with Cluster(mount_count=MOUNT_COUNT) as cluster:
        lon, mum = cluster.get_mount("lon"), cluster.get_mount("mum")
        os.mkdir(lon + "/shot")
        for site in ("van", "mum"):
            os.mkdir(f"{lon if IS_CONTROL else cluster.get_mount(site)}/staging-{site}")
        sync_sites(cluster, "van", "mum")
        mounts = [cluster.get_mount("van", 1 + index % MOUNT_COUNT) for index in range(FRAME_COUNT)]
        moves = [(f"{mount}/staging-van/{index}.exr", f"{mount}/shot/{index}.exr") for index, mount in enumerate(mounts)]
        write_file(mum + "/staging-mum/manifest.json", b"{}")
        with ThreadPoolExecutor(FRAME_COUNT) as pool:
            list(pool.map(lambda move: write_file(move[0], b"frame"), moves))
            results = pool.map(lambda move: call_timed(os.rename, *move), moves)
            time.sleep(1)
            manifest_error, manifest_duration = call_timed(os.rename, mum + "/staging-mum/manifest.json", mum + "/shot/manifest.json")
            results = list(results)
        errors = collections.Counter(describe_error(error) for error, _ in results if error)
        summary = (
            f"errors of {FRAME_COUNT} renames: {dict(errors)}, the longest took {max(duration for _, duration in results):.1f} s; "
            f"the manifest's rename took {manifest_duration:.1f} s with {describe_error(manifest_error)}"
        )
        check_promise(not errors and not manifest_error and manifest_duration < 5, summary)
        return summary


run_case(check_renames)
