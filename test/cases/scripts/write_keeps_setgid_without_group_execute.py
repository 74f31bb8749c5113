#!/usr/bin/env python3
"""F18: a write or truncation by a user outside the file's group keeps its setgid bit if the group may not execute it.

Linux clears the bit on local file systems since 6.2. --control lets the group execute the file.
"""
import stat
from cluster import *
from access_helpers import *

MODE = 0o2676 if IS_CONTROL else 0o2666


def check_changes(path, other_path):
    calls = dict(truncate=(os.truncate, path, 1), write=(write_file, path, b"x", 0), truncating_open=(write_file, path, b""))
    failed_calls = []
    for name, call in calls.items():
        write_file(path, b"program")
        os.chmod(path, MODE)
        with UserProcess(ALICE_UID) as user:
            user.run_call(*call)
        failed_calls += [name] if os.stat(other_path).st_mode & stat.S_ISGID else []
    check_promise(not failed_calls, f"setgid remains after {failed_calls}")


run_file_cases(globals())
