#!/usr/bin/env python3
# Expected to fail.
"""R12, R4: a rule that confines a tree to a site and its transit site is accepted, but existing files never leave the
forbidden site, because placement never chooses the transit site for a new copy.

With --control the second site is not a transit site."""
from storage_helpers import *


def check_transit_confinement():
    round_trip_ms = dict(lon=dict(annex=4, mum=80, bucket=200), annex=dict(mum=80, bucket=200), mum=dict(bucket=200))
    with Cluster(mount_count=1, sites=["lon", "annex", "mum"], round_trip_ms=round_trip_ms) as cluster:
        if not IS_CONTROL:
            edit_config(cluster, lambda text: text.replace("    name: annex\n", "    name: annex\n    transit_for: lon\n"))
        lon = cluster.get_mount("lon")
        cluster.apply_policy([dict(match="/finale/**", place_on=["mum"])])
        os.mkdir(lon + "/finale")
        write_file(lon + "/finale/edit.mov", os.urandom(200_000))
        cluster.run_cli("wait", lon, "--timeout", "60s")
        if try_apply_policy(cluster, [dict(match="/finale/**", confine_to=["lon", "annex"])]):
            result = cluster.run_cli("wait", lon, "--timeout", "60s", check=False)
            check_promise(result.returncode == 0, f"{result.stderr.strip()}; the file is at {list_locations(cluster, lon + '/finale/edit.mov')}")


def try_apply_policy(cluster, rules):
    with contextlib.suppress(RuntimeError):
        return cluster.apply_policy(rules)


run_case(check_transit_confinement)
