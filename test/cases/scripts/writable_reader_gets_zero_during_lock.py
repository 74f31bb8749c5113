#!/usr/bin/env python3
"""G11, G14: a reader with O_RDWR gets zero bytes, while a lock on its mount brings in another mount's append.

The readers share one processor, so at each lock all but one are preempted, some inside the kernel. That needs `preempt=full`;
other kernels rarely show the bug. --control takes no locks.
"""
# Variant: --splice
import fcntl, multiprocessing
from cluster import *

DURATION, READER_COUNT, MAX_LINE_COUNT = 8, 64, 400


def read_with_splice(descriptor, pipe):
    return os.read(pipe[0], os.splice(descriptor, pipe[1], 4096, offset_src=0))


def read_until_zero(read, descriptor, processor, results):
    os.sched_setaffinity(0, {processor})
    os.nice(19)  # Together they weigh as much as one process.
    pipe = os.pipe()
    while b"\0" not in (content := read(descriptor, pipe)):
        pass
    results.put(f"{content.count(0)} zero bytes, from offset {content.index(0)} of {len(content)}")


def run_readers(read, path, other_path):
    write_file(path, b"first\n")
    descriptor, other = os.open(path, os.O_RDWR), os.open(other_path, os.O_WRONLY | os.O_APPEND)
    context, processors = multiprocessing.get_context("fork"), sorted(os.sched_getaffinity(0))
    results = context.SimpleQueue()
    readers = [context.Process(target=read_until_zero, args=(read, descriptor, processors[os.getpid() % len(processors)], results), daemon=True)
               for _ in range(READER_COUNT)]
    for reader in readers:
        reader.start()
    deadline, line_count = time.monotonic() + DURATION, 0
    while results.empty() and time.monotonic() < deadline and line_count < MAX_LINE_COUNT:
        os.write(other, b"123456789\n")
        os.fsync(other)
        line_count += 1
        if not IS_CONTROL:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            fcntl.flock(descriptor, fcntl.LOCK_UN)
    time.sleep(0.2)
    result, exit_codes = None if results.empty() else results.get(), [reader.exitcode for reader in readers]
    for reader in readers:
        reader.kill()
        reader.join()
    os.close(other)
    os.close(descriptor)
    check_promise(not result, f"after {line_count} locks a reader got {result}")
    if any(exit_codes):
        raise RuntimeError(f"the readers' exit codes are {exit_codes}")
    return f"no zeros after {line_count} locks"


def check_readers():
    with Cluster(sites=["lon"], round_trip_ms=dict(lon=dict(bucket=2)), meta_nodes=1) as cluster:
        read = read_with_splice if "--splice" in sys.argv else lambda descriptor, _: os.pread(descriptor, 4096, 0)
        return run_readers(read, cluster.get_mount("lon") + "/records", cluster.get_mount("lon", 2) + "/records")


run_case(check_readers)
