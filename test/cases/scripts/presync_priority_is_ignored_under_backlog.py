#!/usr/bin/env python3
# Expected to fail.
"""R2, S8: with a backlog in every class, `priority: high` gets about the same share of the link as `normal`, not four times as much.

With --control the `normal` and `low` backlogs are smaller than the volumes' replication memory."""
from storage_helpers import *


def check_priority():
    with Cluster(mount_count=1, bandwidth="100Mbit/s") as cluster:
        lon = cluster.get_mount("lon")
        write_file(lon + "/source", os.urandom(4 * MEBIBYTE))
        for priority, file_count in dict(low=20 if IS_CONTROL else 300, normal=20 if IS_CONTROL else 300, high=300).items():
            os.mkdir(f"{lon}/{priority}")
            subprocess.run(f"seq {file_count} | xargs -P 32 -I % cp {lon}/source {lon}/{priority}/%", shell=True, check=True)
        rules = [dict(match=f"/{priority}/**", place_on="van", priority=priority) for priority in ("low", "normal", "high")]
        cluster.apply_policy(rules)

        def get_received_bytes():
            totals = dict(low=0, normal=0, high=0)
            for name, node in cluster.list_nodes().items():
                if name.startswith("van-volume"):
                    connection = http.client.HTTPConnection(node["metrics_address"])
                    connection.request("GET", "/metrics")
                    for priority, value in re.findall(r'link_bytes_total\{class="presync_(\w+)",direction="received".*\} (\S+)', connection.getresponse().read().decode()):
                        totals[priority] += float(value)
            return totals

        time.sleep(5)
        initial = get_received_bytes()
        time.sleep(20)
        received = {priority: round((total - initial[priority]) / MEBIBYTE) for priority, total in get_received_bytes().items()}
        check_promise(received["high"] > 0.6 * sum(received.values()), f"in 20 s van received these MiB: {received}; the weights give `high` 76%")
        return f"MiB received: {received}"


run_case(check_priority)
