#!/usr/bin/env python3
"""G16, M2: with lon down and no bucket, van cannot save a frame in its own directory, although it reaches lon's transit site."""
from operator_helpers import *
from event_helpers import wait_for_reload

TOPOLOGY = dict(sites=["lon", "van", "annex"], round_trip_ms=dict(lon=dict(van=80, annex=4, bucket=20), van=dict(annex=80, bucket=20), annex=dict(bucket=20)))


def check_save():
    with Cluster(mount_count=1, **TOPOLOGY) as cluster:
        cluster.run_dev("kill", "bucket")
        remove_location_from_config(cluster, "bucket")
        wait_for_reload(cluster)
        if not IS_CONTROL:
            edit_config(cluster, lambda text: text.replace("    name: annex\n", "    name: annex\n    transit_for: lon\n"))
            wait_for_reload(cluster)
        for name in list_node_names(cluster, "van", "volume"):
            stop_nodes(cluster, [name])
            start_nodes(cluster, [name])
        shot = cluster.get_mount("van") + "/shot"
        write_frames(shot, 1)
        cluster.run_dev("kill", "lon")
        try:
            write_frames(shot, 1, prefix="late")
        except OSError as error:
            raise Violation(f"a save at van failed ({error.strerror}) while van was {get_site_status(cluster, 'van')['state']!r} "
                            f"and annex {get_site_status(cluster, 'annex')['state']!r}")


run_case(check_save)
