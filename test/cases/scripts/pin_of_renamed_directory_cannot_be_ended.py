#!/usr/bin/env python3
"""R15, R9: after a pinned directory is renamed, `--pin 0` ends the pin by neither path. It counts against the limit of 4,096 for up to 90 days.

With --control the directory keeps its name."""
from limits_helpers import *


def check_pin():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster:
        old_path, new_path = (cluster.get_mount("lon") + name for name in ("/v001", "/v001" if IS_CONTROL else "/final"))
        os.mkdir(old_path)
        cluster.run_cli("prefetch", old_path, "--pin", "90d")
        os.rename(old_path, new_path)
        exit_codes = [cluster.run_cli("prefetch", path, "--pin", "0", check=False).returncode for path in (old_path, new_path)]
        pins = [line for line in cluster.run_cli("policy", "status").stdout.splitlines() if "pinned" in line]
        check_promise(not pins, f"`--pin 0` of the old and the new path exited with {exit_codes}, and status lists {pins}")


run_case(check_pin)
