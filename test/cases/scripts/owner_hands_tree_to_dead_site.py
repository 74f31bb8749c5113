#!/usr/bin/env python3
"""O7, G16: `owner` hands a tree to a site that is known to be down, and exits with 0. The tree is then read-only everywhere and cannot be taken back."""
from operator_helpers import *
from event_helpers import wait_for_site_loss


def check_owner():
    with Cluster(mount_count=1) as cluster:
        shot = cluster.get_mount("lon") + "/shot"
        write_frames(shot + "/render", 1)
        cluster.run_dev("kill", "mum")
        wait_for_site_loss(cluster, "mum")
        transfer = cluster.run_cli("owner", shot, "van" if IS_CONTROL else "mum", check=False)
        try:
            os.mkdir(shot + "/comp")
        except OSError as error:
            reversal = cluster.run_cli("owner", shot, "lon", check=False)
            raise Violation(f"`owner` exited with {transfer.returncode} ({(transfer.stdout + transfer.stderr).strip()!r}); mkdir at the previous owner: "
                            f"{error.strerror}; `owner PATH lon` exited with {reversal.returncode}")


run_case(check_owner)
