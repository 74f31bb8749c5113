#!/usr/bin/env python3
# Expected to fail.
"""F18: SIGTERM to a process that has its own O_RDWR open, as numpy.memmap does by default, and never stores, makes another's msync give EIO.

--control lets that process exit normally."""
from cluster import *
import mmap

SIZE = 20 * 4096


def check_reader(path, other_path):
    write_file(path, b"o" * SIZE)
    reader = subprocess.Popen(["sh", "-c", 'exec 3<>"$0"; echo; read line', path], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    reader.stdout.readline()
    try:
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = b"n" * SIZE
            reader.stdin.close() if IS_CONTROL else reader.terminate()
            reader.wait()
            mapping.flush()
    except OSError as error:
        raise Violation(f"the only writer, which no signal reached, got {error}")
    check_promise(read_file(other_path) == b"n" * SIZE, "the stores are lost")


run_file_cases(globals())
