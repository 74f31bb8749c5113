#!/usr/bin/env python3
# Expected to fail.
"""F6: a killed SQLite writer's database pages are saved and its journal is discarded, so half a transaction becomes permanent."""
import contextlib, sqlite3
from cluster import *
from saves_helpers import *

ROW_COUNT = 1000


def count_updated_rows_after_kill(path, reader_path):
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as idle_connection:
        idle_connection.executescript(f"""
            CREATE TABLE frames AS WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < {ROW_COUNT})
            SELECT 0 AS is_updated, zeroblob(500) FROM numbers""")
        if IS_CONTROL:
            idle_connection.close()
        finish_child(start_child("""
            import sqlite3
            connection = sqlite3.connect(path, isolation_level=None)
            connection.executescript("PRAGMA synchronous = OFF; PRAGMA cache_size = 20; BEGIN; UPDATE frames SET is_updated = 1")
            wait_for_parent()
        """, path), kill=True)
    with contextlib.closing(sqlite3.connect(reader_path)) as reader:
        return reader.execute("SELECT sum(is_updated) FROM frames").fetchone()[0]


def check_transaction():
    with Cluster() as cluster:
        local_path = cluster.work_directory + "/local.db"
        expected = count_updated_rows_after_kill(local_path, local_path)
        actual = count_updated_rows_after_kill(*get_paths(cluster, "frames.db"))
        check_promise(actual == expected, f"a transaction that never committed has changed {actual} of {ROW_COUNT} rows; on a local disk, {expected}")


run_case(check_transaction)
