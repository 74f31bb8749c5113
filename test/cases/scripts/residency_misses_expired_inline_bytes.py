#!/usr/bin/env python3
"""R12: a residency rule is enforced while the excluded site's meta node has the inline bytes of a file that expired before the rule.

With --control the deleted file is still retained."""
from storage_helpers import *


def check_residency():
    round_trips = dict(lon=dict(van=2, bucket=2), van=dict(bucket=2))
    with Cluster(mount_count=1, meta_nodes=1, sites=["lon", "van"], round_trip_ms=round_trips) as cluster:
        finale, marker = cluster.get_mount("lon") + "/finale", os.urandom(32)
        retention = dict(match="/finale/**", keep_versions="1h" if IS_CONTROL else 0)
        os.mkdir(finale)
        cluster.apply_policy([retention])
        write_file(finale + "/script.txt", marker + os.urandom(1000))
        cluster.run_cli("sync", cluster.get_mount("van"))
        wait_until(lambda: list_files_containing(cluster.get_data_directory("van-*"), marker), 30)
        os.remove(finale + "/script.txt")
        time.sleep(8)  # The file expires.
        cluster.apply_policy([retention, dict(match="/finale/**", exclude_from=["van"])])
        cluster.run_cli("wait", finale, "--timeout", "120s")
        holders = list_files_containing(cluster.get_data_directory("van-*"), marker)
        check_promise(not holders, f"after `wait`, the bytes are in {[os.path.relpath(path, cluster.directory) for path in holders]}")


run_case(check_residency)
