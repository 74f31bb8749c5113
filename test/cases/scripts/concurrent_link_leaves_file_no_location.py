#!/usr/bin/env python3
# Expected to fail.
"""R8, G16: a hard link that is concurrent with `policy apply` puts a file under residency rules without a common location, so no site can read it.

With --control the link has arrived first."""
from concurrent.futures import ThreadPoolExecutor
from storage_helpers import *

ROUND_TRIPS = dict(lon=dict(van=1000, mum=2, bucket=6), van=dict(mum=1000, bucket=6), mum=dict(bucket=6))
RULES = [dict(match="/van/kestrel/**", confine_to=["lon", "van"]), dict(match="/van/osprey/**", confine_to=["mum", "bucket"])]


def check_link():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, round_trip_ms=ROUND_TRIPS) as cluster, ThreadPoolExecutor(1) as pool:
        van, policy_path = cluster.get_mount("van") + "/van", cluster.work_directory + "/rules.yaml"
        for show in ("kestrel", "osprey"):
            os.makedirs(f"{van}/{show}")
        write_file(van + "/kestrel/bark.tx", os.urandom(200_000))
        write_file(policy_path, json.dumps(dict(rules=RULES)).encode())
        link = pool.submit(time_call, os.link, van + "/kestrel/bark.tx", van + "/osprey/bark.tx")
        if IS_CONTROL:
            link.result()
        if "/osprey/bark.tx" in cluster.run_cli("policy", "apply", policy_path, check=False).stderr or link.result()[0] == "EXDEV":
            return "the policy or the link was refused"
        errors = {}
        for site in ("lon", "van", "mum"):
            cluster.run_cli("sync", cluster.get_mount(site))
            errors[site] = time_call(read_file, cluster.get_mount(site) + "/van/kestrel/bark.tx")[0]
        check_promise(not all(errors.values()), f"the policy and the link succeeded, and reads gave {errors}")


run_case(check_link)
