#!/usr/bin/env python3
# Expected to fail.
"""G11, N3: reader_shared_lock_mixes_two_writers.py with an exclusive lock."""
import runpy, sys

sys.argv.append("--exclusive")
runpy.run_module("reader_shared_lock_mixes_two_writers", run_name="__main__")
