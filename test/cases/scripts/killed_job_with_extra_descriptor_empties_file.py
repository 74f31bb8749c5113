#!/usr/bin/env python3
# Expected to fail.
"""F6: a background job that was left with the last descriptor of a file, as its descriptor 3, is killed before it writes. The file is emptied.

With --control the file is its standard output."""
from cluster import *


def check_killed_job(path, other_path):
    write_file(path, b"old frame")
    subprocess.run(["bash", "-c", f'exec 3>"$0"; sleep 30 {">&3" if IS_CONTROL else ""} & sleep 0.3; exec 3>&-; kill -9 $!; wait', path])
    check_promise(not poll_until(lambda: read_file(other_path) != b"old frame", 2), "the previous version is gone")


run_file_cases(globals())
