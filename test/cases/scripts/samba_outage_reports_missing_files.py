#!/usr/bin/env python3
# Expected to fail.
"""B15, G1, G7: while a gateway's site has no meta quorum, an SMB listing ends early without an error, and
the open of an existing file gives "path not found". With --control no node is killed."""
from clients_helpers import *
from limits_helpers import *

FRAME_COUNT, QUERY_DIRECTORY, DIRECTORY_FILE, OUTPUT_LENGTH = 20, 14, 1, 600
NO_MORE_FILES, NOT_FOUND_STATUSES = "0x80000006", ("0xc000000f", "0xc0000034", "0xc000003a")


def count_next_frames(client, handle):
    request = struct.pack("<HBBI16sHHI", 33, 1, 0, 0, handle, 96, 2, OUTPUT_LENGTH) + "*".encode("utf-16-le")
    return client.send_request(QUERY_DIRECTORY, request).count("frame".encode("utf-16-le"))


def check_outage():
    violations = []
    with Cluster(mount_count=1, **NEAR_SITES) as cluster, SambaServer(cluster, cluster.get_mount("van")) as server:
        shot = cluster.get_mount("van") + "/shot"
        os.mkdir(shot)
        for index in range(FRAME_COUNT):
            write_file(f"{shot}/frame{index}", b"pixels")
        client = SmbClient(server)
        handle = client.open_file("shot", options=DIRECTORY_FILE)
        listed_count = count_next_frames(client, handle)
        if not IS_CONTROL:
            cluster.run_dev("kill", "van-meta-1")
        try:
            while True:
                listed_count += count_next_frames(client, handle)
        except SmbError as error:
            if str(error) == NO_MORE_FILES and listed_count != FRAME_COUNT:
                violations.append(f"the listing ended normally after {listed_count} of {FRAME_COUNT} frames")
        try:
            client.close_file(client.open_file("shot/frame3"))
        except SmbError as error:
            if str(error) in NOT_FOUND_STATUSES:
                violations.append(f"an open gave the not-found status {error}, where the mount gives {time_call(os.stat, shot + '/frame3')[0]!r}")
    check_promise(not violations, "; ".join(violations))


run_case(check_outage)
