#!/usr/bin/env python3
"""F3, G15: a lock on a renamed or deleted file gives it the content of the unsaved new file at its former name. With --control there is no lock."""
import fcntl
from cluster import *


def lock_former_file(path, remove_name, new_flags=os.O_TRUNC):
    """Returns what the descriptor of the former file reads."""
    write_file(path, b"former content")
    with open(path, "r+b", buffering=0) as former:
        remove_name()
        with open(os.open(path, os.O_WRONLY | os.O_CREAT | new_flags), "wb", buffering=0) as new:
            new.write(b"NEW")
            if not IS_CONTROL:
                fcntl.flock(former, fcntl.LOCK_EX)
            content = former.read()
            former.write(b" and footer")
            fcntl.flock(former, fcntl.LOCK_UN)
    return content


def compare_contents(actual, expected):
    check_promise(actual == expected, f"the contents are {actual}, expected {expected}")


def compare_renamed(path, renamed_path, other_path, **options):
    content = lock_former_file(path, lambda: os.rename(renamed_path, renamed_path + ".1"), **options)
    compare_contents([content, read_file(other_path + ".1"), read_file(other_path)], [b"former content", b"former content and footer", b"NEW"])


def check_local_rename(path, other_path):
    compare_renamed(path, path, other_path)


def check_remote_rename(path, other_path):
    compare_renamed(path, other_path, other_path)


def check_remote_rename_and_exclusive_create(path, other_path):
    compare_renamed(path, other_path, other_path, new_flags=os.O_EXCL)


def check_unlink(path, other_path):
    content = lock_former_file(path, lambda: os.unlink(path))
    compare_contents([content, read_file(other_path)], [b"former content", b"NEW"])


def check_copy_from_unlinked(path, other_path):
    write_file(path, b"line 1\n")
    with open(path, "rb") as source:
        os.unlink(path)
        with open(path, "wb") as destination:
            if not IS_CONTROL:
                fcntl.flock(source, fcntl.LOCK_EX)
            destination.write(source.read() + b"line 2\n")
    compare_contents(read_file(other_path), b"line 1\nline 2\n")


if __name__ == "__main__":
    run_file_cases(globals())
