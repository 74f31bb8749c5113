#!/usr/bin/env python3
# Expected to fail.
"""F19, G16: while a reader has a replaced version open, a lock through a second read-only descriptor and an open through a bind mount give ESTALE.

With --control that reader has closed the file."""
import fcntl
from cluster import *
from meta_helpers import *
from names_helpers import open_mount_namespace


def replace_version(reader, other_path):
    write_file(other_path, b"new")
    if IS_CONTROL:
        reader.close()
    time.sleep(0.5)


def check_lock(path, other_path):
    write_file(path, b"old")
    with open(path, "rb") as reader, open(path, "rb") as locked:
        replace_version(reader, other_path)
        error, _ = call_timed(fcntl.flock, locked, fcntl.LOCK_SH)
        check_promise(not error and locked.read() == b"new", describe_error(error))


def check_bind_mount(path, other_path):
    write_file(path, b"old")
    with tempfile.NamedTemporaryFile() as target, open_mount_namespace() as run_shell, open(path, "rb") as reader:
        run_shell(f"mount --bind {path} {target.name}")
        replace_version(reader, other_path)
        result = run_shell(f"cat {target.name}", check=False)
        check_promise(result.stdout == "new", result.stdout + result.stderr)


run_file_cases(globals())
