#!/usr/bin/env python3
# Expected to fail.
"""G14: an append through fdopen(fd, "a"), F_SETFL or RWF_APPEND erases the saved appends of other mounts."""
import ctypes, fcntl, os
from cluster import *
from saves_helpers import *

libc = ctypes.CDLL(None)
libc.fdopen.restype = ctypes.c_void_p
LINE = b"mount 1\n"


def append_with_fdopen(descriptor):
    stream = ctypes.c_void_p(libc.fdopen(os.dup(descriptor), b"a"))
    if libc.fputs(LINE, stream) < 0 or libc.fclose(stream) != 0:
        raise RuntimeError("fputs or fclose failed")


def append_with_setfl(descriptor):
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    os.write(descriptor, LINE)


def append_with_pwritev2(descriptor):
    os.pwritev(descriptor, [LINE], 0, os.RWF_APPEND)


def check_appends():
    with Cluster() as cluster:
        failures = []
        for append_line in append_with_fdopen, append_with_setfl, append_with_pwritev2:
            path, other_path = get_paths(cluster, append_line.__name__)
            write_file(path, b"header\n")
            with open_descriptor(path, os.O_WRONLY | (os.O_APPEND if IS_CONTROL else 0)) as descriptor:
                write_file(other_path, b"mount 2\n", os.O_APPEND, sync=True)
                append_line(descriptor)
            content = read_file(other_path)
            if b"mount 2\n" not in content:
                failures.append(f"{append_line.__name__} left {content!r}")
        check_promise(not failures, "the saved append of mount 2 is gone: " + "; ".join(failures))


run_case(check_appends)
