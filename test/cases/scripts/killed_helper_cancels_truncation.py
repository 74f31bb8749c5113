#!/usr/bin/env python3
"""G2, B10: `exec 3>f; ...; exec 3>&-` succeeds and keeps the old content, if the script last killed a helper that only inherited descriptor 3.

--control lets the helper exit by itself.
"""
from cluster import *

HELPER = "sleep 0.6 & sleep 0.3; wait" if IS_CONTROL else "sleep 30 & sleep 0.3; kill $!; wait"


def check_empty_report(path, other_path):
    write_file(other_path, b"frame 1001 is bad\n")
    subprocess.run(["bash", "-c", f'exec 3>"$0"; {HELPER}; exec 3>&-', path], check=True)
    check_promise(poll_until(lambda: read_file(other_path) == b"", 2), f"the shell exited with 0, and the file has {read_file(other_path)}")


run_file_cases(globals())
