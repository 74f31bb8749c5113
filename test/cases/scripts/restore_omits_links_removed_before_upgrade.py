#!/usr/bin/env python3
# Expected to fail.
"""R20: `restore DIRECTORY` brings back only one name of a hard-linked file whose names were removed before cluster version 4.

With --control they are removed after the upgrade."""
from operator_helpers import *


def check_undeletion():
    with Cluster(mount_count=1, binary=os.environ.get("SHOTFS_VERSION3_RELEASE", RELEASE_BINARY), **ONE_SITE) as cluster:
        directory = cluster.get_mount("lon") + "/beauty"
        os.mkdir(directory)
        names = [f"beauty.{number}.exr" for number in range(1001, 1004)]
        write_file(f"{directory}/{names[0]}", b"held frame")
        for name in names[1:]:
            os.link(f"{directory}/{names[0]}", f"{directory}/{name}")
        if not IS_CONTROL:
            shutil.rmtree(directory)
        upgrade_together(cluster)
        if IS_CONTROL:
            shutil.rmtree(directory)
        cluster.run_cli("restore", directory)
        cluster.run_cli("sync", cluster.get_mount("lon"))
        restored = sorted(os.listdir(directory))
        check_promise(restored == names, f"restore exited with 0, but brought back only {restored}")


run_case(check_undeletion)
