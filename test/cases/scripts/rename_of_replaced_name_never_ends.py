#!/usr/bin/env python3
"""G16, G12: in a healthy cluster, a rename into another site's directory waits for save_timeout and gives EIO
if the owner of the source replaces that name more often than once per WAN round trip.

With --control the name is replaced once a second."""
import threading
from cluster import *
from meta_helpers import *


def check_rename():
    with Cluster(mount_count=1) as cluster:
        mum, van = cluster.get_mount("mum"), cluster.get_mount("van")
        os.mkdir(mum + "/render")
        os.mkdir(van + "/review")
        write_file(mum + "/render/latest.json", b"{}")
        sync_sites(cluster, "van", "mum")
        stop = threading.Event()

        def replace_name(index):
            while not stop.wait(1 if IS_CONTROL else 0):
                write_file(f"{mum}/render/{index}.tmp", b"{}")
                os.rename(f"{mum}/render/{index}.tmp", mum + "/render/latest.json")

        writers = [threading.Thread(target=replace_name, args=(index,)) for index in range(1 if IS_CONTROL else 3)]
        for writer in writers:
            writer.start()
        try:
            time.sleep(0.5)
            error, duration = call_timed(os.rename, van + "/render/latest.json", van + "/review/latest.json")
        finally:
            stop.set()
            for writer in writers:
                writer.join()
        result = f"the rename took {duration:.1f} s and gave {describe_error(error)}"
        check_promise(error is None and duration < 5, result)
        return result


run_case(check_rename)
