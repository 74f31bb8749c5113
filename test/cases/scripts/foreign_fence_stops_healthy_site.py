#!/usr/bin/env python3
"""G6, G16, S14: a cluster that retired its site 2 under 0.1.0 is briefly given another cluster's bucket, and writes a fence without a
stream ID there. At its next short cut, the other cluster's site 2 takes that fence for its own and stops until its meta leader restarts.

docs/bucket.md: "Volumes upload nothing to a bucket with the stamp of another cluster". With --control the bucket is not configured."""
import glob
from operator_helpers import *
from plain_bucket_proxy import start_bucket_proxy


def misconfigure_other_cluster(cluster):
    with Cluster(mount_count=0, meta_nodes=1, volume_nodes=2, binary=RELEASE_BINARY) as other:
        names = list_node_names(other, "lon") + list_node_names(other, "mum")
        volumes = list_node_names(other, "lon", "volume")
        bucket_section = re.search(r"(?m)^bucket:\n(  .*\n)+", read_file(other.directory + "/shotfs.yaml").decode())[0]
        other.run_dev("kill", "van")
        other.run_cli("site", "retire", "van", "--heir", "lon", "--force")
        other.run_dev("kill", "bucket")
        stop_nodes(other, names)
        for location in ("van", "bucket"):
            remove_location_from_config(other, location)
        other.binary = BINARY
        start_nodes(other, names)
        assert poll_until(lambda: (get_status(other)["cluster_version"] or 0) >= 4, 60, 0.5), "the cluster version has not risen"
        if not IS_CONTROL:
            shutil.copy(cluster.directory + "/bucket-credentials.yaml", other.directory)
            bucket_section = re.sub(r"endpoint: .*", "endpoint: " + start_bucket_proxy(cluster), bucket_section)
            edit_config(other, lambda text: text + bucket_section.replace("  mutual_tls: true\n", ""))
        stop_nodes(other, volumes)
        start_nodes(other, volumes)
        time.sleep(5)


def check_site():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, **TWO_SITES) as cluster:
        frames = write_frames(cluster.get_mount("van") + "/shot", 2)
        misconfigure_other_cluster(cluster)
        print("fences:", glob.glob("*/retired/*", root_dir=cluster.get_data_directory("bucket") + "/objects/shotfs/archive-v1"))
        wait_until_healthy(cluster)
        cluster.run_dev("partition", "lon", "van")
        time.sleep(6)
        cluster.run_dev("heal")
        time.sleep(3)
        check_promise(poll_until(lambda: not get_status(cluster)["problems"], 15, 0.5), f"after a cut of 6 s: {get_status(cluster)['problems']}")
        check_promise(not list_unreadable_files(cluster.get_mount("van") + "/shot", frames), "van cannot read its frames")


run_case(check_site)
