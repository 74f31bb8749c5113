#!/usr/bin/env python3
"""F6: under dash, `job >f` empties f if the job is killed before its first write while a child of it is still running.

--control starts no child.
"""
from cluster import *

JOB = f"""
import os, signal, subprocess
if not {IS_CONTROL}:
    subprocess.Popen(["sleep", "0.5"])
os.kill(os.getpid(), signal.SIGKILL)
"""


def check_killed_job(path, other_path):
    write_file(other_path, b"good frame\n")
    subprocess.run(["dash", "-c", '"$1" -c "$2" >"$0"; true', path, sys.executable, JOB], stderr=subprocess.DEVNULL)
    check_promise(not poll_until(lambda: read_file(other_path) != b"good frame\n", 3), f"the job was killed, and the file has {read_file(other_path)}")


run_file_cases(globals())
