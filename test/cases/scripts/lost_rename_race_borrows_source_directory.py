#!/usr/bin/env python3
# Variant: --cut
"""G16: a rename between owners whose source has disappeared borrows the whole source directory.

A worker at mum claims a job by moving it out of a queue directory that van owns, and a worker at van claims the same
job first. To return ENOENT, mum borrows the queue directory. If mum is killed during that round trip, van cannot
create, link or rename any file in its own directory until mum returns or is retired.
The races start RACE_INTERVAL apart, each in its own directory, so that some are in that round trip at the kill.

--control: van's worker claims another job, so that mum's source exists. --cut: cut mum off instead of killing it.
"""
import concurrent.futures, contextlib, os, signal, sys, threading, time
from cluster import *

QUEUE_COUNT = 24
RACE_INTERVAL = 0.04


def claim_job(source, destination):
    with contextlib.suppress(OSError):  # The loser gets ENOENT, or an error of the outage.
        os.rename(source, destination)


def change_directory(queue):
    """Returns a description of each failed call. No call uses a name that mum has tried to move."""
    failures = []
    for name, call in [
        ("link", lambda: os.link(queue + "/notes", queue + "/notes.link")),
        ("rename", lambda: os.rename(queue + "/notes", queue + "/notes.old")),
        ("mkdir", lambda: os.mkdir(queue + "/subdirectory")),
    ]:
        start_time = time.monotonic()
        try:
            call()
        except OSError as error:
            failures.append(f"{name}: {error.strerror} after {time.monotonic() - start_time:.1f} s")
    return failures


def check_source_directory():
    with Cluster(mount_count=1) as cluster:
        van, mum = cluster.get_mount("van"), cluster.get_mount("mum")
        os.makedirs(van + "/van/claimed")
        os.mkdir(mum + "/mum")
        queues = [f"/van/queue-{index}" for index in range(QUEUE_COUNT)]
        for queue in queues:
            os.mkdir(van + queue)
        paths = [f"{queue}/{name}" for queue in queues for name in ("job", "other-job", "notes")]
        with concurrent.futures.ThreadPoolExecutor(QUEUE_COUNT) as pool:
            list(pool.map(lambda path: write_file(van + path, b"data\n"), paths))
        if not poll_until(lambda: all(os.path.exists(mum + path) for path in paths), 20):
            raise RuntimeError("the files did not appear at mum within 20 s")
        mum_pids = [node["pid"] for name, node in cluster.list_nodes().items() if name.startswith("mum-")]

        van_job = "other-job" if IS_CONTROL else "job"
        for index, queue in enumerate(queues):
            for arguments in [(f"{mum}{queue}/job", f"{mum}/mum/job-{index}"), (f"{van}{queue}/{van_job}", f"{van}/van/claimed/job-{index}")]:
                threading.Thread(target=claim_job, args=arguments, daemon=True).start()
            time.sleep(RACE_INTERVAL)
        if "--cut" in sys.argv:
            cluster.run_dev("partition", "mum")
        else:
            for pid in mum_pids:
                os.kill(pid, signal.SIGKILL)
        time.sleep(2)

        with concurrent.futures.ThreadPoolExecutor(QUEUE_COUNT) as pool:
            results = zip(queues, pool.map(lambda queue: change_directory(van + queue), queues))
        failures_by_queue = {queue: failures for queue, failures in results if failures}
        check_promise(
            not failures_by_queue,
            f"without mum, changes at van failed in {len(failures_by_queue)} of van's {QUEUE_COUNT} directories: {list(failures_by_queue.items())[:1]}",
        )


run_case(check_source_directory)
