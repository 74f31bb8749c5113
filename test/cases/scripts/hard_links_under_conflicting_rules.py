#!/usr/bin/env python3
"""R8, R4, G16: a policy is accepted whose residency rules leave a hard-linked file no location. No site can then read or save it.

With --single the rules leave one location. With --control the second name is a copy."""
# Variant: --single
from limits_helpers import *


def check_conflict():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster:
        lon, content = cluster.get_mount("lon"), os.urandom(200_000)
        os.mkdir(lon + "/kestrel")
        os.mkdir(lon + "/osprey")
        write_file(lon + "/kestrel/bark.tx", content)
        (shutil.copy if IS_CONTROL else os.link)(lon + "/kestrel/bark.tx", lon + "/osprey/bark.tx")
        other_locations = ["lon", "mum"] if "--single" in sys.argv else ["mum", "bucket"]
        rules = [dict(match="/kestrel/**", confine_to=["lon", "van"]), dict(match="/osprey/**", confine_to=other_locations)]
        write_file(cluster.work_directory + "/rules.yaml", json.dumps(dict(rules=rules)).encode())
        if "/osprey/bark.tx" in cluster.run_cli("policy", "apply", cluster.work_directory + "/rules.yaml", check=False).stderr:
            return "the policy was refused"
        wait = cluster.run_cli("wait", lon, "--timeout", "30s", check=False)
        errors = {site: time_call(read_file, f"{cluster.get_mount(site)}/{show}/bark.tx")[0] for site, show in dict(lon="kestrel", van="kestrel", mum="osprey").items()}
        save_error, _ = time_call(write_file, lon + "/kestrel/bark.tx", content[::-1])
        check_promise(not all(errors.values()) and not save_error, f"reads gave {errors}, a save at lon {save_error}, and `wait` {wait.stderr.strip()!r}")


run_case(check_conflict)
