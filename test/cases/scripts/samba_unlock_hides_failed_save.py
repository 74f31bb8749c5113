#!/usr/bin/env python3
"""B10, G2: an SMB client locks, writes and unlocks a record during a short outage, and then another record after it. Every request
succeeds, also FLUSH and CLOSE, but the first record is not in the file. With --control the outage ends before the unlock."""
from clients_helpers import *
from limits_helpers import *


def end_outage(cluster):
    cluster.run_dev("heal")
    wait_until(lambda: not time_call(os.makedirs, cluster.get_mount("van") + "/probe", 0o755, True)[0], 60)


def check_records():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster, SambaServer(cluster, cluster.get_mount("van")) as server:
        lon = cluster.get_mount("lon")
        write_file(lon + "/records", b"old1old2")
        cluster.run_cli("sync", cluster.get_mount("van"))
        client = SmbClient(server)
        handle = client.open_file("records", SmbClient.WRITE_ACCESS)
        client.lock_range(handle, 0, 4)
        client.write_range(handle, b"new1", 0)
        cluster.run_dev("partition", "van")
        assert time_call(os.mkdir, cluster.get_mount("van") + "/refused")[0]  # It returns once van has detected the outage.
        if IS_CONTROL:
            end_outage(cluster)
        try:
            client.unlock_range(handle, 0, 4)
            end_outage(cluster)
            client.lock_range(handle, 4, 4)
            client.write_range(handle, b"new2", 4)
            client.unlock_range(handle, 4, 4)
            client.flush_file(handle)
            client.close_file(handle)
        except SmbError as error:
            assert not IS_CONTROL, error
            return f"the client got status {error}"
        cluster.run_cli("sync", lon)
        content = read_file(lon + "/records")
        check_promise(content == b"new1new2", f"every SMB request succeeded, but the file has {content!r}")


run_case(check_records)
