#!/usr/bin/env python3
# Expected to fail.
"""F6: `timeout` ends a script between two of its commands, and the partial output replaces the file. With --control the script opens the file."""
from cluster import *

SCRIPT = "/bin/echo first half; sleep 30; /bin/echo second half"


def check_timeout(path, other_path):
    write_file(path, b"previous\n")
    command = 'timeout 2 sh -c "exec > $0; $1"' if IS_CONTROL else 'timeout 2 sh -c "$1" > "$0"'
    assert subprocess.run(["sh", "-c", command, path, SCRIPT]).returncode == 124
    time.sleep(1)
    content = read_file(other_path)
    check_promise(content == b"previous\n", f"another mount reads {content!r}")


run_file_cases(globals())
