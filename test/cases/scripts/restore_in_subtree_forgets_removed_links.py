#!/usr/bin/env python3
# Expected to fail.
"""R19: on a subtree's mount, `restore --at` refuses a version of a file that has lost 20 hard links. With --control it has lost 12."""
from clients_helpers import *
from limits_helpers import *


def check_restore():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster:
        os.mkdir(cluster.get_mount("lon") + "/vendor")
        with mount_certificate(cluster, "vendor", "lon", "--subtree", "/vendor") as root:
            for index in range(12 if IS_CONTROL else 20):
                write_file(f"{root}/frame{index}", b"%d" % index)
                if index == 10:
                    past_time = take_timestamp()
                write_file(f"{root}/frame{index}", b"later")
                os.link(f"{root}/frame{index}", f"{root}/frame{index + 1}")
                os.unlink(f"{root}/frame{index}")
            result = cluster.run_cli("restore", root + "/frame10", "--at", past_time, check=False)
            check_promise(result.returncode == 0 and read_file(root + "/frame10") == b"10", result.stderr)


run_case(check_restore)
