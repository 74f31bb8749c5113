#!/usr/bin/env python3
# Expected to fail.
"""F18, F24: fchmod, futimens and fsetxattr of a new, unsaved file give ENOENT once another open of the mount has overwritten it.

--control omits the overwrite.
"""
from cluster import *


def check_fchmod(path, other_path):
    with open(path, "wb", buffering=0) as file:
        file.write(b"first")
        if not IS_CONTROL:
            write_file(path, b"second")
        try:
            os.fchmod(file.fileno(), 0o600)
        except OSError as error:
            raise Violation(f"fchmod of an open file failed: {error}")


run_file_cases(globals())
