#!/usr/bin/env python3
"""G16: the loss of van fails changes in directories that lon owns.

1. If a file that once had two names keeps the owner of its first directory, lon cannot replace or remove it
   after link + unlink has moved it into lon's directory.
2. A directory move between two of lon's directories needs van if van owns an ancestor of the destination.
The control moves the file with rename, and lets lon own the ancestor.
"""
import os
from cluster import *
from meta_helpers import *


def check_own_directories():
    with Cluster(mount_count=1) as cluster:
        lon, van = cluster.get_mount("lon"), cluster.get_mount("van")
        os.mkdir(van + "/van")
        os.mkdir((lon if IS_CONTROL else van) + "/show")
        write_file(van + "/van/manifest", b"v1")
        sync_sites(cluster, "lon")
        os.makedirs(lon + "/lon/take1")
        os.mkdir(lon + "/show/comp")
        if IS_CONTROL:
            os.rename(lon + "/van/manifest", lon + "/lon/manifest")
        else:
            os.link(lon + "/van/manifest", lon + "/lon/manifest")
            os.unlink(lon + "/van/manifest")
        sync_sites(cluster, "lon", "mum")
        cluster.run_dev("kill", "van")
        write_file(lon + "/lon/manifest.tmp", b"v2")
        calls = {
            "replace /lon/manifest": (os.rename, lon + "/lon/manifest.tmp", lon + "/lon/manifest"),
            "unlink /lon/manifest": (os.unlink, lon + "/lon/manifest"),
            "move /lon/take1 to /show/comp": (os.rename, lon + "/lon/take1", lon + "/show/comp/take1"),
        }
        errors = {name: call_timed(*call)[0] for name, call in calls.items()}
        failures = [f"{name}: {describe_error(error)}" for name, error in errors.items() if error]
        check_promise(not failures, "van is down and lon owns every changed directory: " + "; ".join(failures))


run_case(check_own_directories)
