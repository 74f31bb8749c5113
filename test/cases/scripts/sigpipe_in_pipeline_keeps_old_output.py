#!/usr/bin/env python3
"""G2, B10: a redirect whose commands succeed without output keeps the file's old content, if a pipeline in it ends by SIGPIPE.

--control uses a producer that exits by itself.
"""
from cluster import *

PRODUCER = "/bin/echo y" if IS_CONTROL else "yes"


def check_redirect(path, other_path):
    for _ in range(5):
        write_file(other_path, b"frame 1001 is bad\n")
        subprocess.run(["bash", "-c", f'{{ {PRODUCER} | grep -q y || echo "frame 1001 is bad"; }} >"$0" 2>&1', path], check=True)
        check_promise(poll_until(lambda: read_file(other_path) == b"", 2), f"the shell exited with 0 and printed nothing, and the file has {read_file(other_path)}")


run_file_cases(globals())
