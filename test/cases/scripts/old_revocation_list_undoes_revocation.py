#!/usr/bin/env python3
"""A8 (known bug 23): an older ca.crl, as from the backup of certificates/, and a restart make the nodes accept a revoked certificate again."""
# Variant: --empty-disk
from operator_helpers import *


def check_revocation():
    with Cluster(mount_count=0, **ONE_SITE) as cluster:
        cluster.run_cli("cert", "issue", "alice", "--role", "admin")
        bundle, list_path = cluster.work_directory + "/alice", cluster.directory + "/certificates/ca.crl"
        shutil.copytree(cluster.directory + "/bundles/alice", bundle)
        previous_list = read_file(list_path)

        def is_accepted():
            env = dict(cluster.env, SHOTFS_CONFIG=bundle + "/shotfs.yaml", SHOTFS_CERTIFICATE="alice")
            return cluster.run_cli("status", env=env, check=False).returncode == 0

        assert is_accepted()
        cluster.run_cli("cert", "revoke", "alice")
        wait_until(lambda: not is_accepted(), 15, 0.5)
        if not IS_CONTROL:
            write_file(list_path, previous_list)
        time.sleep(2)
        assert not is_accepted()
        for name in list_node_names(cluster, "lon"):
            stop_nodes(cluster, [name])
            if "--empty-disk" in sys.argv and name == "lon-meta-1":
                erase_disks(cluster, [name])
            start_nodes(cluster, [name])
        if "--empty-disk" in sys.argv:
            env = dict(cluster.env, SHOTFS_CONFIG=bundle + "/shotfs.yaml", SHOTFS_CERTIFICATE="alice")
            wait_until(lambda: get_node_states(cluster)["lon-meta-1"] == "ready", 60, 0.5)
            nodes = json.loads(cluster.run_cli("status", "--json", env=env, check=False).stdout or "{}").get("nodes", [])
            check_promise(all(node["state"] != "ready" for node in nodes), "the node on the empty disk serves the revoked administrator certificate")
        check_promise(not poll_until(is_accepted, 5, 0.5), "after a rolling restart the nodes serve the revoked administrator certificate")


run_case(check_revocation)
