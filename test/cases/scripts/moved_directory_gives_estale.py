#!/usr/bin/env python3
"""G16, F18, G5: after another mount has moved a directory to another parent, once and however long ago, a mount that
knew its old path gets ESTALE from each rename(2) of it to another parent, and from stat while any other directory is being moved.

With --control the mount has never looked up the old path."""
import threading
from cluster import *
from meta_helpers import *


def check_moved_directory():
    with Cluster(mount_count=1) as cluster:
        lon, van = cluster.get_mount("lon"), cluster.get_mount("van")
        for path in ("queued/job1", "queued/job2", "queued/job3", "running/other", "running/empty", "done"):
            os.makedirs(f"{lon}/{path}")
        sync_sites(cluster, "van")
        for name, destination in (("job1", "running/job1"), ("job2", "job2"), ("job3", "job3")):
            if not IS_CONTROL:
                os.stat(f"{van}/queued/{name}")
            os.rename(f"{lon}/queued/{name}", f"{lon}/{destination}")
        sync_sites(cluster, "van")
        assert "job1" in os.listdir(van + "/running")
        time.sleep(3)  # docs/filesystem.md permits ESTALE for 2 s.
        errors = {f"rename {attempt}": call_timed(os.rename, van + "/running/job1", van + "/done/job1")[0] for attempt in range(1, 4) if not os.listdir(van + "/done")}
        mover = threading.Thread(target=os.rename, args=(van + "/running/other", van + "/done/other"))
        mover.start()
        time.sleep(0.08)  # Half of the round trip for which that rename holds the kernel's rename mutex.
        errors["stat during another rename"] = call_timed(os.stat, van + "/job2")[0]
        mover.join()
        # The rmdir keeps the rename, which has the mutex, from sending its request.
        threads = [threading.Thread(target=os.rmdir, args=(van + "/running/empty",)), threading.Thread(target=os.rename, args=(van + "/done/other", van + "/running/other"))]
        for thread in threads:
            thread.start()
            time.sleep(0.05)
        errors["stat before another rename's request"] = call_timed(os.stat, van + "/job3")[0]
        for thread in threads:
            thread.join()
        failures = [f"{call}: {describe_error(error)}" for call, error in errors.items() if error]
        check_promise(not failures, "; ".join(failures))


run_case(check_moved_directory)
