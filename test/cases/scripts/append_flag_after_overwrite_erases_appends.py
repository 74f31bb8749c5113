#!/usr/bin/env python3
"""G14: RWF_APPEND is ignored while the draft has an unsaved overwrite, and that write later erases another mount's saved append.

--control sets O_APPEND instead.
"""
import fcntl, signal
from concurrent.futures import ThreadPoolExecutor
from cluster import *
from failpoint_helpers import FailpointCluster


def append_line(descriptor, line):
    if IS_CONTROL:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    os.pwritev(descriptor, [line], 0, os.RWF_APPEND)


def require_content(path, expected):
    content = read_file(path)
    check_promise(content == expected, f"the file has {content}, expected {expected}")


def run_truncated_log(_, path, other_path):
    path, other_path = path + ".log", other_path + ".log"
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
    os.write(descriptor, b"header\n")
    append_line(descriptor, b"a1\n")
    wait_until(lambda: os.path.exists(other_path) and read_file(other_path) == b"header\na1\n", 60)
    write_file(other_path, b"b1\n", os.O_APPEND)
    append_line(descriptor, b"a2\n")
    os.close(descriptor)
    require_content(other_path, b"header\na1\nb1\na2\n")


def run_locked_range(_, path, other_path):
    write_file(path, b"header\n")
    descriptor = os.open(path, os.O_WRONLY)
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 6)
    os.write(descriptor, b"HEADER")
    write_file(other_path, b"b1\n", os.O_APPEND)
    append_line(descriptor, b"a1\n")
    os.close(descriptor)
    require_content(other_path, b"HEADER\nb1\na1\n")


def run_commit_in_progress(cluster, path, other_path):
    """The close of another open commits the overwrite, and waits for the paused volumes."""
    header = b"h" * 200_000
    write_file(path, b"")
    descriptor, overwriter = os.open(path, os.O_WRONLY), os.open(path, os.O_WRONLY)
    volumes = [node["pid"] for name, node in cluster.list_nodes().items() if "-volume-" in name]
    failpoint = cluster.create_failpoint("lon-mount-1", "before-store")
    os.write(overwriter, header)
    with ThreadPoolExecutor() as pool:
        for volume in volumes:
            os.kill(volume, signal.SIGSTOP)
        with failpoint:
            close = pool.submit(os.close, overwriter)
            failpoint.wait_until_held()
        append_line(descriptor, b"a1\n")
        for volume in volumes:
            os.kill(volume, signal.SIGCONT)
        close.result()
    write_file(other_path, b"b1\n", os.O_APPEND)
    os.close(descriptor)
    lines = read_file(other_path).removeprefix(header).split()
    check_promise(sorted(lines) == [b"a1", b"b1"], f"the appended lines are {lines}")


def check_appends():
    violations = []
    with FailpointCluster(sites=["lon"], round_trip_ms=dict(lon=dict(bucket=2)), meta_nodes=1) as cluster:
        for case in run_truncated_log, run_locked_range, run_commit_in_progress:
            try:
                case(cluster, *(f"{cluster.get_mount('lon', index)}/{case.__name__}" for index in (1, 2)))
            except Violation as violation:
                violations.append(f"{case.__name__}: {violation}")
    check_promise(not violations, "; ".join(violations))


run_case(check_appends)
