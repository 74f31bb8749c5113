#!/usr/bin/env python3
"""F14: a mount that inherited descriptors of /dev/fuse never exits if it is killed during a call on its own file system.

--control passes no descriptor.
"""
from killed_mount_helpers import *


def check_exit():
    descriptors = [os.open("/dev/fuse", os.O_RDWR) for _ in range(0 if IS_CONTROL else 2)]
    check_killed_mount_exits("request_wait_answer", inherited_descriptors=descriptors)


run_case(check_exit)
