#!/usr/bin/env python3
"""F6: a process opens and maps a file, and gets SIGTERM halfway through its stores. If another process had
already dirtied those pages, that one's close succeeds and saves the partial file.

With --control the other process calls msync first."""
import contextlib
from mapping_helpers import *

WRITER = f"""
import mmap, os, sys
sys.stdin.read()
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
mapping.write(b"n" * {SIZE // 2})
os.kill(os.getpid(), 15)
"""


def check_killed_opener(path, other_path):
    write_file(path, b"o" * SIZE)
    writer = subprocess.Popen([sys.executable, "-c", WRITER, path], stdin=subprocess.PIPE)
    with contextlib.suppress(OSError), open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:] = bytes(SIZE)
        if IS_CONTROL:
            mapping.flush()
        writer.communicate()
        assert writer.returncode == -15
    content = read_file(other_path)
    check_promise(b"n" not in content, f"the other mount reads {content.count(b'n')} bytes of the killed writer")


run_file_cases(globals())
