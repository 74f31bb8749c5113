#!/usr/bin/env python3
"""G11, N3: a read-only process takes a shared lock while an unlocked writer on its mount has unsaved writes. The writer's
close then saves a mix of its bytes and another mount's. With --control the reader takes no lock."""
from cluster import *

LOCK_OPTION = sys.argv.pop() if sys.argv[-1] == "--exclusive" else "--shared"


def overwrite_beside_reader(path, other_path, is_truncating):
    write_file(path, b"o" * 8)
    descriptor = os.open(path, os.O_WRONLY | (os.O_TRUNC if is_truncating else 0))
    os.write(descriptor, b"AAAA")
    if is_truncating:
        os.fsync(descriptor)
    os.write(descriptor, b"AAAA")
    write_file(other_path, b"B" * 12)
    subprocess.run(([] if IS_CONTROL else ["flock", LOCK_OPTION, path]) + ["cat", path], check=True, capture_output=True)
    os.close(descriptor)
    content = read_file(other_path)
    check_promise(content == b"A" * 8, f"the last close saved {content}, which is neither writer's version")


def check_overwrite_in_place(path, other_path):
    overwrite_beside_reader(path, other_path, False)


def check_write_after_fsync(path, other_path):
    overwrite_beside_reader(path, other_path, True)


run_file_cases(globals())
