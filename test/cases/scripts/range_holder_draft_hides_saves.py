#!/usr/bin/env python3
"""B4, G4, F2: a draft with an unsaved write under a range lock hides later saves from opens and truncate on its mount.

With --control the holder does not write.
"""
import fcntl, struct
from cluster import *


def open_locked(path, offset, length=1):
    file = open(path, "r+b", buffering=0)
    fcntl.fcntl(file, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, offset, length, 0))
    file.seek(offset)
    return file


def write_range(path, offset, data):
    with open_locked(path, offset, len(data)) as file:
        file.write(data)


def write_unless_control(holder):
    if not IS_CONTROL:
        holder.write(b"0")


def check_older_version(path, other_path):
    write_file(path, b"0000")
    with open_locked(path, 0) as holder:
        write_range(other_path, 2, b"x")
        first = read_file(path)
        write_unless_control(holder)
        time.sleep(1)
        second = read_file(path)
    check_promise(first == second == b"00x0", f"successive opens read {first} and {second}")


def check_overwrite(path, other_path):
    write_file(path, b"0000")
    with open_locked(path, 0) as holder:
        write_unless_control(holder)
        write_file(path, b"new frame")
        time.sleep(1)
        contents = read_file(other_path), read_file(path)
    check_promise(set(contents) == {b"new frame"}, f"after an overwrite, another mount and then the writer read {contents}; finally {read_file(other_path)}")


def check_append_after_overwrite(path, other_path):
    write_file(path, b"0000")
    with open_locked(path, 0) as holder:
        write_unless_control(holder)
        write_file(path, b"new frame")
        write_file(path, b"+", os.O_APPEND)
    check_promise(read_file(other_path) == b"new frame+", f"an overwrite and an append gave {read_file(other_path)}")


def check_truncation(path, other_path):
    write_file(path, b"0000")
    with open_locked(path, 0) as holder:
        write_unless_control(holder)
        write_range(other_path, 4, b"more")
        os.truncate(path, 6)
    check_promise(read_file(other_path) == b"0000mo", f"truncate to 6 bytes succeeded, and the file is {read_file(other_path)}")


run_file_cases(globals())
