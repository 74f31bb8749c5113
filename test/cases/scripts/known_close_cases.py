#!/usr/bin/env python3
"""G2, G11, G15: cases that the manual of 1c2dda9 listed as limits. Usage: known_close_cases.py [CASE...] [--control]."""
import fcntl, os, sqlite3, subprocess
from cluster import *


def run_shell(script, path):
    return subprocess.Popen(["bash", "-c", script], env=dict(os.environ, f=path), stderr=subprocess.DEVNULL)


def check_killed_idle_child(path, other_path):
    write_file(path, b"old\n")
    run_shell("exec 3>$f; sleep 2 & sleep 0.3; exec 3>&-; %s wait" % ("" if IS_CONTROL else "kill -9 $!;"), path).wait()
    check_promise(poll_until(lambda: read_file(other_path) == b"", 3), "the truncation is lost")


def check_earlier_open(path, other_path):
    write_file(path, b"old content\n")
    run_shell("echo new >$f; exec 3<>$f; printf X >&3" if IS_CONTROL else "exec 3<>$f; echo new >$f; printf X >&3", path).wait()
    content = read_file(other_path)
    check_promise(content == b"Xew\n", f"the file has {content!r}; a local disk has b'Xew\\n'")


def check_many_write_opens(path, other_path):
    write_file(path, b"o" * 8192)
    descriptors = [os.open(path, os.O_RDWR) for _ in range(2 if IS_CONTROL else 18)]
    os.write(descriptors[0], b"n" * 4096)
    os.close(os.dup(descriptors[0]))
    content = read_file(other_path)
    for descriptor in descriptors:
        os.close(descriptor)
    check_promise(content == b"o" * 8192, "closing a duplicate published half of the file")


def check_unlocked_byte(path, other_path):
    write_file(path, b"." * 300)
    first, second = os.open(path, os.O_RDWR), os.open(other_path, os.O_RDWR)
    try:
        fcntl.lockf(first, fcntl.LOCK_EX, 100, 0)
        fcntl.lockf(second, fcntl.LOCK_EX, 100, 100)
        os.pwrite(first, b"a" * 100, 0)
        os.pwrite(second, b"b" * (100 if IS_CONTROL else 101), 100)
        os.fsync(first)
        os.fsync(second)
        os.close(second)
    except OSError:
        pass
    os.close(first)
    check_promise(read_file(path)[:100] == b"a" * 100, "an fsynced range was replaced while its lock was held")


def check_sqlite_wal(path, other_path):
    first = sqlite3.connect(path, isolation_level=None)
    first.execute("pragma journal_mode=" + ("delete" if IS_CONTROL else "wal"))
    first.execute("create table frames(number)")
    connections, committed = [first, sqlite3.connect(other_path, isolation_level=None)], set()
    for number in range(10):
        try:
            connections[number % 2].execute("insert into frames values(?)", (number,))
            committed.add(number)
        except sqlite3.Error:
            pass
    for connection in connections:
        connection.close()
    try:
        stored = {number for number, in sqlite3.connect(path).execute("select number from frames")}
    except sqlite3.Error as error:
        raise Violation(f"after {len(committed)} commits the database gives: {error}")
    print(f"{len(committed)} of 10 inserts committed")
    check_promise(committed <= stored, f"{len(committed - stored)} of {len(committed)} committed rows are lost")


run_file_cases(globals())
