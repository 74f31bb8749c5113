#!/usr/bin/env python3
"""F3: a mount does not show its own append if a second appender opened the file after another mount's save.

--control omits the second appender.
"""
from cluster import *


def check_read(path, other_path):
    with open(path, "ab", buffering=0) as appender:
        os.fsync(appender.fileno())
        write_file(other_path, b"other mount\n", os.O_APPEND)
        with open(os.devnull if IS_CONTROL else path, "ab"):
            appender.write(b"own line\n")
            time.sleep(1)
            content = read_file(path)
    check_promise(b"own line\n" in content, f"a new open on the writer's mount read {content}")


def check_both_appenders(path, other_path):
    with open(path, "ab", buffering=0) as first:
        os.fsync(first.fileno())
        write_file(other_path, b"other mount\n", os.O_APPEND)
        with open(path, "ab", buffering=0) as second:
            first.write(b"first\n")
            second.write(b"second\n")
            with open(path, "r+b") as reader:
                lines = reader.read().splitlines()
    check_promise(sorted(lines) == [b"first", b"other mount", b"second"], f"a new open for writing read {lines}")
    check_promise(read_file(other_path).splitlines() == lines, f"the saved file is {read_file(other_path)}")


run_file_cases(globals())
