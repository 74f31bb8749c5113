#!/usr/bin/env python3
"""G8: at a cut-off site, a truncating open waits for another process's fsync of the file, far longer than 10 s."""
from fsync_helpers import *

WRITER_FLAGS = dict(overwrite=os.O_WRONLY | os.O_TRUNC, patch=os.O_RDWR, new_file=os.O_WRONLY | os.O_CREAT)

run_case(lambda: check_calls_during_fsync({name: (flags, open_truncated) for name, flags in WRITER_FLAGS.items()}))
