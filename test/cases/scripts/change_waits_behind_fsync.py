#!/usr/bin/env python3
"""G8: at a cut-off site, calls that need the kernel's lock of a file wait for another process's fsync of it, far longer than 10 s."""
from fsync_helpers import *

CASES = dict(
    truncate=(os.O_WRONLY | os.O_APPEND, lambda path: os.truncate(path, 5)),
    chmod=(os.O_WRONLY, lambda path: os.chmod(path, 0o600)),
    unlink=(os.O_WRONLY, os.unlink),
    open_of_exclusive_file=(os.O_WRONLY | os.O_CREAT | os.O_EXCL, open_truncated),
)

run_case(lambda: check_calls_during_fsync(CASES))
