#!/usr/bin/env python3
# Expected to fail.
"""E5, E6, E7: the failed close of `job > task.log` conflicts with the log's own periodic save, and holds back the mount's frames.

The cut drops only what the owner sends, so a periodic save is committed but its answer is lost. In a cut of both
directions that happens to the logs whose save is in flight. --control names the file task.txt, which has no periodic saves.
"""
import contextlib, os
from cluster import *
from history_helpers import *


def check_automatic_retries():
    with Cluster() as cluster, Process() as job:
        name = "/shot/task.txt" if IS_CONTROL else "/shot/task.log"
        root, other_root = cluster.get_mount("van"), cluster.get_mount("van", 2)
        os.mkdir(cluster.get_mount("lon") + "/shot")
        cluster.run_cli("sync", root)
        descriptor = job.run_call(os.open, root + name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        job.run_call(os.write, descriptor, b"started\n")
        time.sleep(5)
        cluster.run_dev("partition", "lon", "--one-way")
        job.run_call(os.write, descriptor, b"rendering\n")
        time.sleep(10)
        job.run_call(os.write, descriptor, b"finished\n")
        with contextlib.suppress(OSError):  # EIO after save_timeout.
            job.run_call(os.close, descriptor)
        with contextlib.suppress(OSError):
            write_file(root + "/shot/frame.1001.exr", b"f" * 100_000)
        heal_and_sync(cluster, "van")
        is_retried = wait_until(lambda: cluster.run_cli("errors", root, check=False).returncode == 0, 20)
        has_frame = os.path.exists(other_root + "/shot/frame.1001.exr")
        retry = " ".join(cluster.run_cli("errors", root, "--retry", check=False).stdout.split())
        content = read_file(other_root + name)
        check_promise(is_retried and content.endswith(b"finished\n"), f"nobody else changed the log, but it stays {content!r}; the later frame was retried automatically: {has_frame}; errors --retry: {retry}")


run_case(check_automatic_retries)
