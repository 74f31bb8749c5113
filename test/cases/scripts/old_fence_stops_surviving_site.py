#!/usr/bin/env python3
"""Two sites retire each other in a partition. The operator keeps lon and adds a site, and `status` has no problem.
The next short outage of the new site makes lon read van's old fence in the bucket, and stop until it is restarted.

With --control van does not retire lon."""
from operator_helpers import *
from event_helpers import wait_for_partition, wait_for_reload


def check_survivor():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, **TWO_SITES) as cluster:
        write_frames(cluster.get_mount("lon") + "/shot", 2)
        write_frames(cluster.get_mount("van") + "/plate", 2)
        time.sleep(2)
        cluster.run_dev("partition", "lon")
        wait_for_partition(cluster, "lon")
        if not IS_CONTROL:
            cluster.run_cli("site", "retire", "lon", "--heir", "van", "--force")
        cluster.run_dev("kill", "van")
        subprocess.run(["umount", "-l", cluster.get_mount("van")])
        result = cluster.run_cli("site", "retire", "van", "--heir", "lon", check=False)
        assert "fenced for good" in result.stderr, result.stderr  # It cannot read van's tail yet.
        cluster.run_dev("heal")
        if not IS_CONTROL:  # As docs/operations.md asks.
            os.unlink(cluster.get_data_directory("bucket") + "/objects/shotfs/stamps-v1/2")
        wait_until(lambda: cluster.run_cli("site", "retire", "van", "--heir", "lon", check=False).returncode == 0, 60, 1)
        remove_location_from_config(cluster, "van")
        wait_for_reload(cluster)
        names = add_site_to_config(cluster, "mum", 3)
        start_nodes(cluster, names)
        cluster.run_cli("site", "add", "mum")
        wait_until_healthy(cluster)
        cluster.run_dev("pause", "mum")
        time.sleep(6)
        cluster.run_dev("resume", "mum")
        time.sleep(3)
        check_promise(poll_until(lambda: not get_status(cluster)["problems"], 20, 0.5), f"after a pause of mum for 6 s: {get_status(cluster)['problems']}")
        write_frames(cluster.get_mount("lon") + "/shot", 2)


run_case(check_survivor)
