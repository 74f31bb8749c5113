"""Holds a process of a cluster at a failpoint. SHOTFS must be built with `-tags failpoints`; internal/core/failpoint has the protocol."""
import contextlib, os
from cluster import Cluster, poll_until, write_file
from event_helpers import EVENT_TIMEOUT


class Failpoint:
    """Inside its `with` block, it holds the first goroutine that reaches the step."""

    def __init__(self, path):
        self.armed_path, self.held_path = path, path + ".held"

    def __enter__(self):
        write_file(self.armed_path, b"")
        return self

    def __exit__(self, *_):
        self.release()

    def wait_until_held(self):
        if not poll_until(lambda: os.path.exists(self.held_path), EVENT_TIMEOUT, 0.002):
            raise RuntimeError(f"{self.armed_path} was not reached within {EVENT_TIMEOUT} s; is SHOTFS built with -tags failpoints?")

    def release(self):
        for path in self.armed_path, self.held_path:
            with contextlib.suppress(FileNotFoundError):
                os.unlink(path)


class FailpointCluster(Cluster):
    """A cluster whose processes check for armed failpoints."""

    def __init__(self, **options):
        super().__init__(**options)
        self.env["SHOTFS_FAILPOINT_DIRECTORY"] = self.work_directory

    def create_failpoint(self, process_name, step):
        return Failpoint(f"{self.work_directory}/{self.list_nodes()[process_name]['pid']}.{step}")


def start_create_during_change(cluster, process_name, pool, change, create, is_sequential=False):
    """Runs change(), which adds a name, and create(), whose lookup misses that name while the change has its lock. Returns their futures.

    With is_sequential, create() starts after change() has returned."""
    if is_sequential:
        change_future = pool.submit(change)
        change_future.result()
        return change_future, pool.submit(create)
    # The create is released first, and then waits for the lock of the name.
    with cluster.create_failpoint(process_name, "before-change") as held_change, cluster.create_failpoint(process_name, "before-create") as held_create:
        change_future = pool.submit(change)
        held_change.wait_until_held()
        create_future = pool.submit(create)
        held_create.wait_until_held()
    return change_future, create_future
