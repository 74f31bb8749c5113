"""Times a call on a file whose fsync waits at a cut-off site."""
import contextlib
from concurrent.futures import ThreadPoolExecutor
from cluster import *


def check_calls_during_fsync(cases):
    """cases maps a name to the flags of the writer's open and to a call that takes the path. With --control nobody calls fsync."""
    def time_call(call, path):
        start_time = time.monotonic()
        with contextlib.suppress(OSError):
            descriptor = call(path)
            if descriptor is not None:
                descriptors.append(descriptor)
        return time.monotonic() - start_time

    with Cluster(mount_count=1) as cluster, ThreadPoolExecutor(4 * len(cases)) as pool:
        paths, descriptors = {name: f"{cluster.get_mount('van')}/{name}/frame" for name in cases}, []
        for name, (flags, _) in cases.items():
            os.mkdir(os.path.dirname(paths[name]))
            if not flags & os.O_CREAT:
                write_file(paths[name], os.urandom(200_000))
            descriptors.append(os.open(paths[name], flags))
            os.write(descriptors[-1], os.urandom(200_000))
        cluster.run_dev("partition", "van")
        fsyncs = [] if IS_CONTROL else [pool.submit(os.fsync, descriptor) for descriptor in descriptors]
        time.sleep(1.5)
        assert all(fsync.running() for fsync in fsyncs), "an fsync is not waiting"
        timers = {name: pool.submit(time_call, call, paths[name]) for name, (_, call) in cases.items()}
        slow_calls = {name: round(timer.result()) for name, timer in timers.items() if timer.result() >= 10}
        cluster.run_dev("heal")
        for descriptor in descriptors:
            pool.submit(os.close, descriptor)
        check_promise(not slow_calls, f"seconds that calls waited: {slow_calls}")


def open_truncated(path):
    return os.open(path, os.O_WRONLY | os.O_TRUNC)
