#!/usr/bin/env python3
"""G11, G14: a reader gets zero bytes that nobody wrote, while an appender on its mount takes locks and another mount appends.

--control takes no locks.
"""
from cluster import *
from append_readers import check_reads

run_case(lambda: check_reads(os.O_RDONLY, reader_count=2))
