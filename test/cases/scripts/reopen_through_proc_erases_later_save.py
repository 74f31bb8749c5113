#!/usr/bin/env python3
"""G4, G2, G16: an open of /proc/self/fd/N or /dev/fd/N erases an earlier save of another mount, or fails with ESTALE.

--control opens the path instead.
"""
from cluster import *


def get_reopen_path(descriptor, path):
    return path if IS_CONTROL else f"/proc/self/fd/{descriptor}"


def check_write_open(path, other_path):
    write_file(path, b"header-1 body-1")
    time.sleep(0.3)  # The kernel releases the write handle after close returns.
    descriptor = os.open(path, os.O_PATH)
    try:
        write_file(other_path, b"header-2 body-2")
        if read_file(path) != b"header-2 body-2":
            raise RuntimeError("the mount does not show the second version")
        write_file(get_reopen_path(descriptor, path), b"header-3", flags=0)
    except OSError as error:
        print("the open was refused:", error)
        return
    finally:
        os.close(descriptor)
    content = read_file(other_path)
    check_promise(content == b"header-3 body-2", f"an open after the save of body-2 changed only the header, and the file has {content}")


def check_read_open(path, other_path):
    writer = os.open(path, os.O_WRONLY | os.O_CREAT)
    os.write(writer, b"frame")
    descriptor = os.open(path, os.O_PATH)
    os.close(writer)
    time.sleep(0.3)
    try:
        check_promise(read_file(get_reopen_path(descriptor, path)) == b"frame", "the content differs")
    except OSError as error:
        raise Violation(f"the open of a saved, unchanged file failed: {error}")
    finally:
        os.close(descriptor)


run_file_cases(globals())
