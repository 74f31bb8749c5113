#!/usr/bin/env python3
"""F14: a mount never exits if it is killed while it invalidates a page that a request holds. --control omits the reader."""
from killed_mount_helpers import *

run_case(lambda: check_killed_mount_exits("request_wait_answer" if IS_CONTROL else "fuse_reverse_inval_inode", has_reader=not IS_CONTROL))
