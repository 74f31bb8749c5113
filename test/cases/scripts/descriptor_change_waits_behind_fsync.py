#!/usr/bin/env python3
# Expected to fail.
"""G8: at a cut-off site, ftruncate and fchmod wait for another process's fsync of the file, far longer than 10 s."""
from fsync_helpers import *

CASES = dict(
    ftruncate=(os.O_WRONLY, lambda path: os.ftruncate(os.open(path, os.O_WRONLY), 5)),
    fchmod=(os.O_WRONLY, lambda path: os.fchmod(os.open(path, os.O_RDONLY), 0o600)),
)

run_case(lambda: check_calls_during_fsync(CASES))
