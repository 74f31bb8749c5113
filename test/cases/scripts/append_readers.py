"""Readers of a file to which two mounts append."""
import fcntl, multiprocessing
from cluster import *
from saves_helpers import get_paths

DURATION = 15


def append_records(path, takes_locks, results):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    time.sleep(1)  # The readers open the file.
    while True:
        if takes_locks:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.write(descriptor, b"x" * 99 + b"\n")
        if takes_locks:
            fcntl.flock(descriptor, fcntl.LOCK_UN)
        else:
            os.fsync(descriptor)


def read_records(path, flags, results):
    time.sleep(0.5)  # The reader follows the file, as `tail -f` does, if it opens after a writer.
    descriptor = os.open(path, flags)
    while b"\0" not in (content := os.pread(descriptor, 1 << 16, 0)):
        pass
    results.put(f"{content.count(0)} zero bytes, from offset {content.index(0)} of {len(content)}")


def check_reads(reader_flags, reader_count):
    with Cluster(round_trip_ms=dict(lon=dict(van=4, mum=4, bucket=4), van=dict(mum=4, bucket=4), mum=dict(bucket=4))) as cluster:
        path, other_path = get_paths(cluster, "records")
        write_file(path, b"")
        context = multiprocessing.get_context("fork")
        results = context.SimpleQueue()
        roles = [(append_records, path, not IS_CONTROL), (append_records, other_path, False)] + [(read_records, path, reader_flags)] * reader_count
        processes = [context.Process(target=role[0], args=(*role[1:], results)) for role in roles]
        for process in processes:
            process.start()
        result = results.get() if poll_until(lambda: not results.empty(), DURATION) else None
        exit_codes = [process.exitcode for process in processes]
        for process in processes:
            process.kill()
            process.join()
        check_promise(not result, f"a reader got {result}")
        if any(exit_codes):
            raise RuntimeError(f"the workers' exit codes are {exit_codes}")
