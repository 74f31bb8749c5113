#!/usr/bin/env python3
"""F19, G16: an open, such as that of flock(1), gives ESTALE if other descriptors lock the file during both of its path walks.

A lease suspends the open after each walk, as a busy machine's scheduler may. With --control the others take no lock.
"""
import fcntl, signal
from cluster import *

OPEN = "import os, sys; os.open(sys.argv[1], int(sys.argv[2]))"


def open_with_lease(path):
    file = open(path)
    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    return file


def run_opener(path, flags):
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    files = [open_with_lease(path)]
    opener = subprocess.Popen([sys.executable, "-c", OPEN, path, str(flags)], stderr=subprocess.PIPE, text=True)
    while opener.poll() is None:
        file = files[-1]
        if fcntl.fcntl(file, fcntl.F_GETLEASE) == fcntl.F_WRLCK:
            time.sleep(0.01)
            continue
        if not IS_CONTROL:
            fcntl.flock(file, fcntl.LOCK_SH)
            files.append(open_with_lease(path))
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)
        if IS_CONTROL:
            break
    error_output = opener.communicate()[1]
    for file in files:
        file.close()
    check_promise(opener.returncode == 0, f"the open failed beside {len(files) - 1} locks: {error_output.splitlines()[-1:]}")


def check_reader(path, other_path):
    write_file(other_path, b"content")
    run_opener(path, os.O_RDONLY)


def check_flock_command(path, other_path):
    write_file(other_path, b"")
    run_opener(path, os.O_RDONLY | os.O_CREAT)


run_file_cases(globals())
