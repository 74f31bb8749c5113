#!/usr/bin/env python3
# Expected to fail.
"""G2, G14, F3, F19: five cases of opens that share one file. Usage: shared_draft_cases.py [CASE...] [--control]."""
import fcntl, os, sqlite3, subprocess, time
from cluster import *


def check_lock_after_link_removal(path, other_path):
    write_file(path, b"start\n")
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    os.link(path, path + ".link")
    if not IS_CONTROL:
        os.unlink(path + ".link")
    os.write(descriptor, b"first\n")
    write_file(other_path, b"second\n", os.O_APPEND)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.fsync(descriptor)
    os.close(descriptor)
    check_promise(b"first\n" in read_file(other_path), "an fsynced append is lost")


def check_append_with_range_write(path, other_path):
    write_file(path, b"HHHH\n")
    writer, appender = os.open(path, os.O_RDWR), os.open(path, os.O_WRONLY | os.O_APPEND)
    fcntl.lockf(writer, fcntl.LOCK_EX, 4, 0)
    write_file(other_path, b"other\n", os.O_APPEND)
    os.pwrite(writer, b"hhhh", 0)
    if IS_CONTROL:
        os.fsync(writer)
    os.write(appender, b"own\n")
    os.fsync(writer)
    os.close(appender)
    os.close(writer)
    check_promise(b"other\n" in read_file(other_path), "another mount's saved append is erased")


def check_failed_lock_request(path, other_path):
    write_file(other_path, b"x" * 16)
    with open(path, "rb"), open(path, "rb") as holder, open(other_path, "r+b", buffering=0) as writer:
        fcntl.lockf(holder, fcntl.LOCK_SH, 4, 0)
        fcntl.lockf(writer, fcntl.LOCK_EX, 4, 8)
        os.pwrite(writer.fileno(), b"yyyy", 8)
        fcntl.lockf(writer, fcntl.LOCK_UN, 4, 8)
        try:
            if not IS_CONTROL:
                fcntl.lockf(holder, fcntl.LOCK_SH, 4, 8)
        except OSError:
            pass
        try:
            fcntl.lockf(writer, fcntl.LOCK_EX | fcntl.LOCK_NB, 4, 0)
        except OSError:
            return
        raise Violation("a failed lock request released the process's earlier range")


def check_fsync_through_reader(path, other_path):
    write_file(other_path, b"old")
    with open(path, "rb") as reader, open(path, "r+b", buffering=0) as writer:
        writer.write(b"new")
        os.fsync(writer if IS_CONTROL else reader)
        check_promise(read_file(other_path) == b"new", "fsync through an earlier read descriptor saved nothing")


def check_read_only_wal_connection(path, _):
    subprocess.run(["sqlite3", path, "pragma journal_mode=wal; create table t(v); insert into t values(1);"], check=True, capture_output=True)
    time.sleep(0.5)
    reader = sqlite3.connect(f"file:{path}?mode={'rw' if IS_CONTROL else 'ro'}", uri=True)
    reader.execute("select * from t").fetchall()
    subprocess.run(["sqlite3", path, "insert into t values(2); pragma wal_checkpoint(truncate);"], check=True, capture_output=True)
    rows = reader.execute("select * from t").fetchall()
    reader.close()
    check_promise(len(rows) == 2, "a read-only WAL connection on the same mount misses a committed row")


run_file_cases(globals())
