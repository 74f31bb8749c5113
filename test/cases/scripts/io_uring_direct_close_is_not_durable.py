#!/usr/bin/env python3
# Expected to fail.
"""B10: the close of an io_uring direct descriptor returns before the file is saved."""
from io_uring_helpers import *


def check_close(path, other_path):
    write_file(other_path, OLD_FRAME)
    ring = Ring()
    ring.run_request(OP_CLOSE, start_overwrite(ring, path, NEW_FRAME), file_index=FILE_INDEX)
    check_promise(read_file(other_path) == NEW_FRAME, "after the close succeeded, another mount of the site reads the old frame")


run_file_cases(globals())
