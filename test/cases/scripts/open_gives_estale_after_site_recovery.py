#!/usr/bin/env python3
# Expected to fail.
"""G9, O14: after its site has recovered onto empty meta disks, a running mount's opens spin for seconds and can fail with ESTALE.

Another site keeps overwriting the file. --control restarts the meta nodes with their disks intact.
"""
import collections, concurrent.futures, errno, os, shutil, threading
from cluster import *


def check_open_errors():
    with Cluster(mount_count=3) as cluster, concurrent.futures.ThreadPoolExecutor(4) as pool:
        os.mkdir(cluster.get_mount("van") + "/scratch")
        for mode in range(3000):  # Raises the site's Raft index above that of the recovered site.
            os.chmod(cluster.get_mount("van") + "/scratch", 0o700 + mode % 2)
        write_file(cluster.get_mount("lon") + "/manifest", b"v")
        cluster.run_cli("sync", cluster.get_mount("van"))
        time.sleep(5)  # Two lease renewals report that index.
        stop, errors = threading.Event(), collections.Counter()

        def overwrite_manifest():
            while not stop.wait(0.3):
                write_file(cluster.get_mount("lon") + "/manifest", b"v")

        def open_manifest(index):
            while not stop.wait(0.05):
                try:
                    os.close(os.open(cluster.get_mount("van", index) + "/manifest", os.O_RDWR))
                except OSError as error:
                    errors[errno.errorcode[error.errno]] += 1

        futures = [pool.submit(overwrite_manifest)] + [pool.submit(open_manifest, index) for index in (1, 2, 3)]
        try:
            for name in [f"van-meta-{number}" for number in (1, 2, 3)]:
                cluster.run_dev("kill", name)
                if not IS_CONTROL:
                    shutil.rmtree(cluster.get_data_directory(name))
            cluster.run_dev("start", "van")
            time.sleep(10)
        finally:
            stop.set()
        for future in futures:
            future.result()
        check_promise(set(errors) <= {"EIO"}, f"opens of an existing file failed with {dict(errors)}")


run_case(check_open_errors)
