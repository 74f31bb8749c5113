#!/usr/bin/env python3
"""G2, F18: a write through /dev/fd/N to a file that this mount has deleted overwrites the new file of that name.

--control opens /dev/fd/N before the name is replaced.
"""
from cluster import *


def check_replaced_file(path, other_path):
    write_file(other_path, b"old frame")
    reader = os.open(path, os.O_RDONLY)
    writer = os.open(f"/dev/fd/{reader}", os.O_WRONLY | os.O_TRUNC) if IS_CONTROL else None
    os.unlink(path)
    write_file(path, b"new frame")
    try:
        writer = writer or os.open(f"/dev/fd/{reader}", os.O_WRONLY | os.O_TRUNC)
        os.write(writer, b"scratch")
        os.close(writer)
    except OSError as error:
        print("the write was refused:", error)
    os.close(reader)
    content = read_file(other_path)
    check_promise(content == b"new frame", f"the new file, which no descriptor referred to, has {content}")


run_file_cases(globals())
