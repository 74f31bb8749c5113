#!/usr/bin/env python3
# Expected to fail.
"""O8, G2: a retirement does not fence the bucket. If both of two cut-off sites retire each other, the one that was retired first deletes the survivor's objects."""
import glob
from operator_helpers import *


def check_mutual_retirement():
    with Cluster(mount_count=1, **TWO_SITES) as cluster:
        shot = cluster.get_mount("lon") + "/shot"
        count_objects = lambda: len(glob.glob(cluster.get_data_directory("bucket") + "/objects/shotfs/chunks-v2/*/*"))
        cluster.run_dev("partition", "lon", "van")
        time.sleep(12)
        cluster.run_cli("site", "retire", "van", "--heir", "lon")
        second_output = "" if IS_CONTROL else cluster.run_cli("site", "retire", "lon", "--heir", "van", check=False).stdout.strip()
        time.sleep(3)
        frames = write_frames(shot, 10)
        initial_count = count_objects()
        wait_until(lambda: count_objects() == 0, 65, 1)  # Each volume sweeps the bucket once a minute.
        final_count = count_objects()
        cluster.run_dev("kill", "van")

        cluster.run_dev("kill", "lon")
        erase_disks(cluster, list_node_names(cluster, "lon"))
        start_nodes(cluster, list_node_names(cluster, "lon"))
        cluster.run_cli("site", "rebuild", "lon")
        restart_mount(cluster, "lon")
        failures = list_unreadable_files(shot, frames)
        check_promise(not failures, f"the retired site answered {second_output!r}; the bucket went from {initial_count} to {final_count} chunks, "
                                    f"and after lon's rebuild {len(failures)} of {len(frames)} saved frames are lost: {failures[:2]}")


run_case(check_mutual_retirement)
