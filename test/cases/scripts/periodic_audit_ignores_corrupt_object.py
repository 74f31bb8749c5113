#!/usr/bin/env python3
"""R4, G2: the periodic audit counts a corrupt object of the bucket, so its file stays at one intact copy and is lost with its site.

With --control no bit is flipped."""
from storage_helpers import *


def check_audit():
    with Cluster(mount_count=1) as cluster:
        van, lon, content = cluster.get_mount("van"), cluster.get_mount("lon"), os.urandom(200_000)
        cluster.apply_policy([dict(match="/**", place_on="bucket")])
        write_file(van + "/frame.exr", content)
        cluster.run_cli("wait", van, "--timeout", "120s")
        (object_path,) = glob.glob(cluster.get_data_directory("bucket") + "/objects/*/chunks-v2/*/*")
        intact = read_file(object_path)
        if not IS_CONTROL:
            write_file(object_path, bytes([intact[0] ^ 1]), flags=0)
        edit_config(cluster, lambda text: re.sub(r"(?m)^audit_interval:.*\n", "", text) + "audit_interval: 10s\n")
        check_promise(poll_until(lambda: read_file(object_path)[:1000] == intact[:1000], 90, 0.5), "nine audit intervals did not replace a corrupt object")
        cluster.run_cli("sync", lon)
        cluster.run_dev("kill", "van")
        result = read_in_subprocess(lon + "/frame.exr", 60)
        check_promise(result == content, f"after an audit and the loss of van, the read at lon gave: {result[:200]}")


run_case(check_audit)
