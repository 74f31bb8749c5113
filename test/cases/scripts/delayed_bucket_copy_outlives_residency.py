#!/usr/bin/env python3
"""R12: the bucket executes the temporary `CopyObject` of a partial overwrite after its volume has given up on it, just before
a residency rule deletes the source. `wait` returns while the copy exists.

With --control the bucket drops that request."""
from storage_helpers import *


def check_residency():
    round_trips = dict(lon=dict(van=2, bucket=2), van=dict(bucket=2))
    with Cluster(mount_count=1, meta_nodes=1, sites=["lon", "van"], round_trip_ms=round_trips) as cluster:
        delayed_copies = {}

        def delay_copy(handler, forward):
            if source := handler.headers.get("X-Amz-Copy-Source"):
                delayed_copies[source.rsplit("/", 1)[-1]] = forward
                return None
            for name in list(delayed_copies):
                if not IS_CONTROL and handler.command in ("DELETE", "POST") and name in handler.path + handler.body.decode():
                    time.sleep(3)  # The volumes' sweeps for the new rule end.
                    delayed_copies.pop(name, lambda: None)()
            return forward()

        start_bucket_proxy(cluster, delay_copy)
        finale, marker = cluster.get_mount("lon") + "/finale", os.urandom(32)
        os.mkdir(finale)
        cluster.apply_policy([dict(match="/finale/**", place_on="bucket")])
        write_file(finale + "/cut.mov", os.urandom(5 * MEBIBYTE) + marker)
        cluster.run_cli("wait", finale, "--timeout", "120s")
        write_file(finale + "/cut.mov", b"header", flags=0)
        assert delayed_copies
        cluster.apply_policy([dict(match="/finale/**", exclude_from=["bucket"])])
        cluster.run_cli("wait", finale, "--timeout", "120s")
        holders = list_files_containing(cluster.get_data_directory("bucket"), marker)
        check_promise(not holders, f"after `wait`, the bytes are in {[os.path.relpath(path, cluster.directory) for path in holders]}")


run_case(check_residency)
