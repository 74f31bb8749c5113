#!/usr/bin/env python3
"""F5: the close of a live log whose lines were all saved brings it back, empty, after another mount has deleted it.

--control closes the log before the deletion.
"""
from cluster import *


def check_deleted_log(path, other_path):
    path, other_path = path + ".log", other_path + ".log"
    write_file(path, b"")
    with open(path, "ab", buffering=0) as log:
        log.write(b"line\n")
        check_promise(poll_until(lambda: read_file(other_path) == b"line\n", 60), "no periodic save had the line")
        if IS_CONTROL:
            log.close()
        os.unlink(other_path)
    check_promise(not os.path.exists(other_path), "the deleted log exists again")


run_file_cases(globals())
