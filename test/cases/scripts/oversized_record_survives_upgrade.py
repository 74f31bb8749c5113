#!/usr/bin/env python3
# Expected to fail.
"""G5: a record of over 64 MiB that an earlier release has committed still stops its site's stream after the upgrade.

With --control the record has 40 MiB."""
from access_helpers import *
from operator_helpers import *

CLIENT_SOURCE = read_file(os.path.dirname(os.path.abspath(__file__)) + "/oversized_record_stops_replication.py").decode().split('"""')[3]


def build_release_client(output_directory):
    """Builds CLIENT_SOURCE at 846fced, which can connect to 0.1.0."""
    checkout = output_directory + "/source"
    os.mkdir(checkout)
    archive = subprocess.run(["git", "-C", os.environ["SHOTFS_SOURCE"], "archive", "846fced"], check=True, capture_output=True).stdout
    subprocess.run(["tar", "-x", "-C", checkout], input=archive, check=True)
    os.environ["SHOTFS_SOURCE"] = checkout
    return build_go_program(CLIENT_SOURCE, output_directory)


def check_upgrade():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, binary=RELEASE_BINARY, **TWO_SITES) as cluster:
        client = build_release_client(cluster.work_directory)
        cluster.run_cli("cert", "issue", "vendor", "--site", "lon", "--subtree", "/vendor")
        os.mkdir(cluster.get_mount("lon") + "/vendor")
        subprocess.run([client, cluster.env["SHOTFS_CONFIG"], str((20 if IS_CONTROL else 34) << 20)], check=True, timeout=60)
        os.mkdir(cluster.get_mount("lon") + "/later")
        mounts, servers = stop_all_nodes(cluster)
        cluster.binary = BINARY
        start_nodes(cluster, servers)
        deadline = time.monotonic() + 15
        check_promise(poll_until(lambda: get_node_states(cluster)["van-meta-1"] == "ready", 15, 0.5), "van does not serve 15 s after the upgrade")
        start_nodes(cluster, mounts)
        check_promise(poll_until(lambda: os.path.exists(cluster.get_mount("van") + "/later"), deadline - time.monotonic()), "van lacks lon's later change 15 s after the upgrade")


run_case(check_upgrade)
