#!/usr/bin/env python3
# Expected to fail.
"""G11: `{ echo header; job & } > f` publishes the header before the job has written."""
import subprocess, time
from cluster import *


def check_background_job(path, other_path):
    write_file(path, b"old\n")
    shell = subprocess.Popen(["bash", "-c", "{ echo header; (sleep 2; echo body) %s } > $0; wait" % (";" if IS_CONTROL else "&"), path])
    time.sleep(1)
    content = read_file(other_path)
    shell.wait()
    check_promise(content == b"old\n", f"another mount read {content!r} while the file was still open")


run_file_cases(globals())
