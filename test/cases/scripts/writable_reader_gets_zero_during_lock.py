#!/usr/bin/env python3
# Expected to fail.
"""G11, G14: a reader with O_RDWR gets zero bytes, while an appender on its mount takes locks and another mount appends.

It is a race that needs a busy machine with many cores, so most runs pass. --control takes no locks.
"""
from cluster import *
from append_readers import check_reads

run_case(lambda: check_reads(os.O_RDWR, reader_count=4))
