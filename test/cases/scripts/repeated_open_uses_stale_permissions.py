#!/usr/bin/env python3
# Expected to fail.
"""G4, F18: an open with O_TRUNC that repeats a refused one is answered from the first one's lookup, so it misses a chmod."""
import os, subprocess, time
from cluster import *

# For each input byte, it repeats one open as user 5001 and writes the errno.
SOURCE = r"""
#include <errno.h>
#include <fcntl.h>
#include <unistd.h>
int main(int argument_count, char **arguments) {
    char result;
    if (setuid(5001) != 0) return 1;
    while (read(0, &result, 1) == 1) {
        result = open(arguments[1], O_WRONLY | O_CREAT | O_TRUNC, 0644) < 0 ? errno : 0;
        if (write(1, &result, 1) != 1) return 1;
    }
}
"""
ROUND_COUNT = 3


def request_open(opener):
    opener.stdin.write(b"\n")
    return opener.stdout.read(1)[0]


def check_repeated_open():
    with Cluster() as cluster:
        program, refusal_count = cluster.work_directory + "/opener", 0
        subprocess.run(["gcc", "-x", "c", "-Wl,-z,now", "-o", program, "-"], input=SOURCE, text=True, check=True)
        for index in range(ROUND_COUNT):
            path, other_path = f"{cluster.get_mount('lon')}/file{index}", f"{cluster.get_mount('lon', 2)}/file{index}"
            write_file(other_path, b"old")
            os.stat(path)
            opener = subprocess.Popen([program, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
            assert IS_CONTROL or request_open(opener) != 0
            os.chmod(other_path, 0o666)
            time.sleep(6)
            refusal_count += request_open(opener) != 0
            opener.communicate()
        check_promise(refusal_count == 0, f"{refusal_count} of {ROUND_COUNT} opens were refused 6 s after another mount of the site had run chmod 666")


run_case(check_repeated_open)
