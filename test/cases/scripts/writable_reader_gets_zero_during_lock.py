#!/usr/bin/env python3
"""G11, G14: a reader with O_RDWR gets zero bytes, while a lock on its mount brings in another mount's append.

It is a race that needs a busy machine with many cores. With --read and --splice the readers share one processor, so at each lock all but one
are preempted, under `preempt=full` some inside the kernel. --preempted checks the cause, on any kernel. --control takes no locks.
"""
# Variant: --read --preempted
# Variant: --splice
import fcntl, multiprocessing
from cluster import *
from append_readers import check_reads

DURATION, READER_COUNT, MAX_LINE_COUNT = 8, 64, 400
PREEMPTED_READER_COUNT, TAIL_READ_TIMEOUT = 24, 2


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


def read_and_spin(descriptor, processor, started):
    os.pread(descriptor, 4096, 0)
    os.sched_setaffinity(0, {processor})
    os.nice(19)
    started.release()
    while True:
        pass


def read_run_times(processes):
    return [read_file(f"/proc/{process.pid}/schedstat").split()[0] for process in processes]


def run_preempted_readers(path, other_path):
    """A runnable reader may be between taking the last page and reading the size. So a lock must not grow the file before it has run."""
    write_file(path, b"first\n")
    descriptor, context = os.open(path, os.O_RDWR), multiprocessing.get_context("fork")
    started, processor = context.Semaphore(0), max(os.sched_getaffinity(0))
    readers = [context.Process(target=read_and_spin, args=(descriptor, processor, started), daemon=True) for _ in range(PREEMPTED_READER_COUNT)]
    for reader in readers:
        reader.start()
    try:
        for _ in readers:
            started.acquire()
        for _ in range(0 if IS_CONTROL else 5):
            write_file(other_path, b"123456789\n", os.O_APPEND)
            start_time, run_times = time.monotonic(), read_run_times(readers)
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            preempted_count = sum(before == after for before, after in zip(run_times, read_run_times(readers)))
            check_promise(preempted_count == 0 or time.monotonic() - start_time >= TAIL_READ_TIMEOUT, f"a lock grew the file under {preempted_count} preempted readers")
            fcntl.flock(descriptor, fcntl.LOCK_UN)
    finally:
        for reader in readers:
            reader.kill()
        for reader in readers:
            reader.join()
        os.close(descriptor)


def check_readers():
    if not set(sys.argv[1:]) - {"--control"}:
        return check_reads(os.O_RDWR, reader_count=4)
    with Cluster(sites=["lon"], round_trip_ms=dict(lon=dict(bucket=2)), meta_nodes=1) as cluster:
        paths = cluster.get_mount("lon") + "/records", cluster.get_mount("lon", 2) + "/records"
        if "--preempted" in sys.argv:
            run_preempted_readers(*paths)
        if "--splice" in sys.argv:
            return run_readers(read_with_splice, *paths)
        if "--read" in sys.argv:
            return run_readers(lambda descriptor, _: os.pread(descriptor, 4096, 0), *paths)


run_case(check_readers)
