#!/usr/bin/env python3
"""F18, F24: fchmod, futimens and fsetxattr of a new, unsaved file give ENOENT once another open of the mount has overwritten it.

--control omits the overwrite.
"""
import contextlib, fcntl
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
    mode = os.stat(other_path).st_mode & 0o777
    check_promise(mode == 0o600, f"the file has mode {mode:o}, expected 600")


def check_xattr_of_locked_new_file(path, other_path):
    """The lock commits the name, but not the xattr."""
    with open(path, "wb", buffering=0) as file:
        os.setxattr(file.fileno(), "user.owner", b"first")
        if not IS_CONTROL:
            fcntl.flock(file, fcntl.LOCK_EX)
        with contextlib.suppress(FileExistsError):
            os.setxattr(file.fileno(), "user.owner", b"second", os.XATTR_CREATE)
    value = os.getxattr(other_path, "user.owner")
    check_promise(value == b"first", f"XATTR_CREATE replaced an existing xattr with {value}")


run_file_cases(globals())
