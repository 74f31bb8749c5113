#!/usr/bin/env python3
# Variant: --recover
"""G2, G16: lon saves while van, the only other site, is down. Then lon is destroyed, and van returns.
The saves must survive lon's retirement or, with --recover, its recovery on empty disks."""
from cluster import *
from meta_helpers import *

TWO_SITES = dict(sites=["lon", "van"], round_trip_ms=dict(lon=dict(van=40, bucket=40), van=dict(bucket=40)))
CONTENTS = {"frame": os.urandom(200_000), "manifest": b"frame"}


def check_saves():
    with Cluster(mount_count=1, **TWO_SITES) as cluster:
        lon, van = cluster.get_mount("lon") + "/lon", cluster.get_mount("van") + "/lon"
        os.mkdir(lon)
        wait_until(lambda: cluster.run_cli("status", "--check", check=False).returncode == 0, 60)
        cluster.run_dev("kill", "van")
        for name, data in CONTENTS.items():
            error = call_timed(write_file, lon + "/new", data)[0] or call_timed(os.rename, lon + "/new", f"{lon}/{name}")[0]
            check_promise(not error, f"only van is down, and publishing {name} at lon gave: {describe_error(error)}")
        cluster.run_dev("kill", "lon")
        for name in cluster.list_nodes():
            if name.startswith("lon-"):
                shutil.rmtree(cluster.get_data_directory(name), ignore_errors=True)
        cluster.run_dev("start", "van")
        if "--recover" in sys.argv:
            cluster.run_dev("start", "lon")
        else:
            wait_until(lambda: cluster.run_cli("site", "retire", "lon", "--heir", "van", check=False).returncode == 0, 90)
        poll_until(lambda: not call_timed(read_file, van + "/manifest")[0], 90)
        for name, data in CONTENTS.items():
            error, _ = call_timed(read_file, f"{van}/{name}")
            check_promise(not error and read_file(f"{van}/{name}") == data, f"lon saved {name}, but van reads other bytes or gets: {describe_error(error)}")


run_case(check_saves)
