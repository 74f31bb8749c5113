#!/usr/bin/env python3
"""G16: while van is down, lon's removal of its own hard link hands the file to van, so that mum can no longer change its name of it.

The file has a name in a directory of each site, and lon owns it. --control keeps lon's name.
"""
from cluster import *
from meta_helpers import *
from event_helpers import wait_for_site_loss


def check_remaining_name():
    with Cluster(mount_count=1) as cluster:
        lon, van, mum = (cluster.get_mount(site) for site in ("lon", "van", "mum"))
        for site in ("lon", "van", "mum"):
            os.mkdir(f"{cluster.get_mount(site)}/{site}")
        write_file(lon + "/lon/texture", b"v1")
        sync_sites(cluster, "lon")
        for site in ("van", "mum"):
            os.link(lon + "/lon/texture", f"{lon}/{site}/texture")
        sync_sites(cluster, "mum")
        cluster.run_dev("kill", "van")
        wait_for_site_loss(cluster, "van")
        if not IS_CONTROL:
            os.unlink(lon + "/lon/texture")
            wait_until(lambda: not os.path.exists(mum + "/lon/texture"), 5)
        write_file(mum + "/mum/texture.tmp", b"v2")
        calls = {
            "chmod /mum/texture": (os.chmod, mum + "/mum/texture", 0o664),
            "replace /mum/texture": (os.rename, mum + "/mum/texture.tmp", mum + "/mum/texture"),
            "unlink /mum/texture": (os.unlink, mum + "/mum/texture"),
        }
        errors = {name: call_timed(*call)[0] for name, call in calls.items()}
        failures = [f"{name}: {describe_error(error)}" for name, error in errors.items() if error]
        check_promise(not failures, "van owned neither the file nor mum's directory when it was lost: " + "; ".join(failures))


run_case(check_remaining_name)
