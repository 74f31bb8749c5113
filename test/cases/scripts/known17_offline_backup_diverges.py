#!/usr/bin/env python3
# Expected to fail.
"""G12, O14: a site that returns, without --restored, to a snapshot from offline mode drains its backlog twice, and the sites then disagree on a file's instances."""
from operator_helpers import *


def list_instances(cluster, site):
    report = json.loads(cluster.run_cli("where", "--json", cluster.get_mount(site) + "/shot/frame.0000.exr").stdout)
    return sorted(instance["location"] for instance in report["instances"])


def check_offline_snapshot():
    with Cluster(mount_count=1) as cluster:
        names = list_node_names(cluster, "mum")
        has_frame = lambda site: os.path.exists(cluster.get_mount(site) + "/shot/frame.0000.exr")
        write_frames(cluster.get_mount("mum") + "/shot", 1, prefix="earlier")
        for site in ("mum", "van"):
            cluster.run_dev("partition", site)
        time.sleep(9)
        cluster.run_cli("site", "offline", "mum")
        write_frames(cluster.get_mount("mum") + "/shot", 1)
        cluster.run_dev("pause", "mum")
        for name in names:
            copy_directory(cluster.get_data_directory(name), f"{cluster.work_directory}/backup-{name}")
        cluster.run_dev("kill", "van")
        cluster.run_dev("kill", "bucket")
        cluster.run_dev("heal")
        cluster.run_dev("resume", "mum")
        if not wait_until(lambda: has_frame("lon"), 30, 0.5):
            raise RuntimeError("mum did not drain to lon within 30 s")

        # mum returns to the snapshot, and at first reaches only van.
        cluster.run_dev("kill", "mum")
        cluster.run_dev("partition", "lon")
        for name in names:
            copy_directory(f"{cluster.work_directory}/backup-{name}", cluster.get_data_directory(name))
        cluster.run_dev("start", "van")
        start_nodes(cluster, names, *(["--restored"] if IS_CONTROL else []))
        wait_until(lambda: has_frame("van"), 20, 0.5)
        cluster.run_dev("heal")
        cluster.run_dev("start", "bucket")
        wait_until_healthy(cluster)
        time.sleep(10)
        instances = {}
        for site in ("lon", "van"):
            cluster.run_cli("sync", cluster.get_mount(site))
            instances[site] = list_instances(cluster, site)
        check_promise(instances["lon"] == instances["van"], f"status has no problem, but the sites list different instances of one version: {instances}")


run_case(check_offline_snapshot)
