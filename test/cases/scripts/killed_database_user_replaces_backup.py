#!/usr/bin/env python3
"""F6, G11: a killed process's partial file is saved if its name starts with that of a database which two processes have open.

--control gives the dump a name without that prefix.
"""
from cluster import *
from saves_helpers import *

CONNECT = """
    import sqlite3
    database = sqlite3.connect(path, isolation_level=None)
    database.execute("create table if not exists shots (name)")
    database.execute("select * from shots").fetchall()
"""


def check_database(path, other_path):
    dump_path, other_dump_path = (os.path.dirname(name) + "/dump.sql" if IS_CONTROL else name + ".sql" for name in (path, other_path))
    write_file(other_dump_path, b"complete dump")
    peer = start_child(CONNECT + "    wait_for_parent()", path)
    try:
        finish_child(start_child(CONNECT + f"""
    os.write(os.open({dump_path!r}, os.O_WRONLY | os.O_TRUNC), b"half")
    wait_for_parent()
""", path), kill=True)
        is_replaced = poll_until(lambda: read_file(other_dump_path) != b"complete dump", 2)
    finally:
        finish_child(peer)
    check_promise(not is_replaced, f"after the writer was killed, another mount reads {read_file(other_dump_path)}")


run_file_cases(globals())
