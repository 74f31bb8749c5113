#!/usr/bin/env python3
"""F18: execve gives ETXTBSY although no application has the file open for writing.

After a writer's close, the mount itself opens the file's other kernel inodes with O_WRONLY to raise IN_CLOSE_WRITE.
--control keeps no reader, such as a shell that is still running the script."""
from cluster import *
import errno


def check_exec(path, other_path):
    write_file(path, b"#!/bin/true\n")
    os.chmod(path, 0o755)
    failure_count, run_count = 0, 1000
    with open(os.devnull if IS_CONTROL else path):
        for _ in range(run_count):
            open(path, "r+").close()
            try:
                subprocess.run(path, check=True)
            except OSError as error:
                assert error.errno == errno.ETXTBSY, error
                failure_count += 1
    check_promise(not failure_count, f"{failure_count} of {run_count} calls of execve after a close gave ETXTBSY")


run_file_cases(globals())
