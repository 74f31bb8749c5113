#!/usr/bin/env python3
"""G15, F21: a mount that has lost its lease saves its outdated NAME-wal over that of the next mount, whose committed rows are lost.

The first connection has a commit that is not yet saved (synchronous=normal), when its mount is paused until its lease expires.
--control closes that connection before the pause.
"""
import contextlib, sqlite3
from cluster import *
from history_helpers import Process
from saves_helpers import get_paths
from event_helpers import wait_for_client_count

connections = []


def open_database(path, synchronous):
    connections.append(sqlite3.connect(path, isolation_level=None))
    run_statements("pragma journal_mode=wal", f"pragma synchronous={synchronous}", "create table if not exists frames(name)")


def run_statements(*statements):
    return [connections[-1].execute(statement).fetchall() for statement in statements][-1]


def close_database():
    with contextlib.suppress(sqlite3.Error):
        connections.pop().close()


def check_log():
    with Cluster() as cluster, Process() as first, Process() as second, Process() as reader:
        path, other_path = get_paths(cluster, "shots.db")
        first.run_call(open_database, path, "normal")
        first.run_call(run_statements, "pragma wal_checkpoint(truncate)", "insert into frames values('first')")
        if IS_CONTROL:
            first.run_call(close_database)
        cluster.run_dev("pause", "lon-mount-1")
        try:
            wait_for_client_count(cluster, "lon", 1)
            second.run_call(open_database, other_path, "full")
            second.run_call(run_statements, "insert into frames values('second')")
        finally:
            cluster.run_dev("resume", "lon-mount-1")
        if not IS_CONTROL:
            first.run_call(close_database)
        for suffix in ("", "-wal"):  # What remains if the second machine fails now.
            write_file(f"{cluster.work_directory}/copy.db{suffix}", read_file(path + suffix))
        second.run_call(close_database)
        reader.run_call(open_database, f"{cluster.work_directory}/copy.db", "full")
        rows = reader.run_call(run_statements, "select name from frames")
        check_promise(("second",) in rows, f"the saved database has the rows {rows}, without the second mount's durable commit")


run_case(check_log)
