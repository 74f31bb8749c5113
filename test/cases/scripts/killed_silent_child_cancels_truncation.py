#!/usr/bin/env python3
# Expected to fail.
"""B10: `{ sleep 9 & kill $!; wait; } >f` exits with 0, but f keeps its content.

--control writes a byte afterwards."""
from cluster import *


def check_truncation(path, other_path):
    write_file(path, b"old")
    subprocess.run(["bash", "-c", '{ sleep 9 & sleep 0.5; kill $!; wait; printf "$1"; } >"$0"', path, "x" * IS_CONTROL], check=True)
    check_promise(read_file(other_path) != b"old", "the shell exited with 0, and its truncation was not saved")


run_file_cases(globals())
