#!/usr/bin/env python3
"""F5, F2: an O_TRUNC open that writes nothing erases what an earlier open of the same process writes and saves afterwards.

--control omits O_TRUNC from the second open.
"""
from cluster import *

SECOND_FLAGS = os.O_WRONLY | (0 if IS_CONTROL else os.O_TRUNC)


def check_redirects(path, other_path):
    write_file(path, b"old\n")
    subprocess.run(["bash", "-c", f'/bin/echo output >>"$0" 2{">>" if IS_CONTROL else ">"}"$0"', path], check=True)
    time.sleep(0.5)
    content = read_file(other_path)
    check_promise(content.endswith(b"output\n"), f"`echo output >>f 2>f` left {content}")


def check_close(path, other_path):
    first, second = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC), os.open(path, SECOND_FLAGS)
    os.write(first, b"output")
    os.fsync(first)
    os.close(first)
    os.close(second)
    content = read_file(other_path)
    check_promise(content == b"output", f"after write, fsync and close, the close of the idle open left {content}")


def check_rename(path, other_path):
    first, second = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC), os.open(path, SECOND_FLAGS)
    os.write(first, b"output")
    os.rename(path, path + ".final")
    os.close(second)
    os.close(first)
    content = read_file(other_path + ".final")
    check_promise(content == b"output", f"although the writer closed last, the renamed file has {content}")


run_file_cases(globals())
