#!/usr/bin/env python3
"""G11, G15: a SQLite read transaction loses its shared lock with its mount's lease. Another process's query on that mount then
moves its descriptor to a newer version, so it reads half of each version without an error, and saves the wrong total.

With --control that process is connected but makes no query."""
import signal, sqlite3
from limits_helpers import *

ROW_COUNT = 200
QUERY = """
import sqlite3, sys
connection = sqlite3.connect(sys.argv[1])
print(flush=True)
if sys.stdin.readline():
    connection.execute("select count(*) from budgets").fetchall()
"""


def check_read_transaction():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster:
        lon, van = cluster.get_mount("lon"), cluster.get_mount("van")
        writer = sqlite3.connect(lon + "/shots.db", timeout=90)
        with writer:
            writer.execute("create table budgets (id integer primary key, amount, padding)")
            writer.executemany("insert into budgets values (?, 100, zeroblob(3000))", [(index,) for index in range(ROW_COUNT)])
        cluster.run_cli("sync", van)
        mount_pid = cluster.list_nodes()["van-mount-1"]["pid"]
        reader = sqlite3.connect(van + "/shots.db")
        other = subprocess.Popen([sys.executable, "-c", QUERY, van + "/shots.db"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        try:
            other.stdout.readline()
            rows = reader.execute("select amount from budgets order by id")
            amounts = rows.fetchmany(10)
            os.kill(mount_pid, signal.SIGSTOP)
            try:
                with writer:  # The commit waits until the reader's lease has ended.
                    writer.execute("update budgets set amount = amount - 50 where id = 0")
                    writer.execute("update budgets set amount = amount + 50 where id = ?", (ROW_COUNT - 1,))
            finally:
                os.kill(mount_pid, signal.SIGCONT)
            wait_until(lambda: not time_call(write_file, van + "/probe", b"probe")[0], 60)
            other.communicate(b"" if IS_CONTROL else b"\n")
            try:
                total = sum(amount for amount, in amounts + rows.fetchall())
                write_file(van + "/report", b"%d" % total)
            except (sqlite3.OperationalError, OSError) as error:
                return f"the reader got {error!r}"
            check_promise(total == 100 * ROW_COUNT, f"one SELECT gave a total of {total}, which was saved; every version has {100 * ROW_COUNT}")
        finally:
            other.kill()
            reader.close()
            writer.close()


run_case(check_read_transaction)
