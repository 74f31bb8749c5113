#!/usr/bin/env python3
# Expected to fail.
"""S7, B8: at a striped site, a descriptor that was opened before pre-sync finished fetches the whole file over the WAN again.

With --control the site has three volumes, and so whole copies."""
from storage_helpers import *


def check_single_transfer():
    with Cluster(mount_count=1, volume_nodes=3 if IS_CONTROL else 6) as cluster:
        lon, van, content = cluster.get_mount("lon"), cluster.get_mount("van"), os.urandom(64 * MEBIBYTE)
        cluster.apply_policy([dict(match="/assets/**", place_on=["van"]), dict(match="/**", place_on=["mum"])])
        os.mkdir(lon + "/assets")
        write_file(lon + "/bark.tx", content)
        cluster.run_cli("wait", lon, "--timeout", "60s")
        assert list_locations(cluster, lon + "/bark.tx") == ["lon", "mum"]
        cluster.run_cli("sync", van)
        initial_bytes = get_inbound_bytes(cluster, "van")
        with open(van + "/bark.tx", "rb") as file:
            os.rename(lon + "/bark.tx", lon + "/assets/bark.tx")
            cluster.run_cli("wait", van, "--timeout", "90s")
            assert file.read() == content
        ratio = (get_inbound_bytes(cluster, "van") - initial_bytes) / len(content)
        check_promise(ratio < 1.3, f"van received {ratio:.2f} times the file's size")
        return f"van received {ratio:.2f} times the file's size"


run_case(check_single_transfer)
