#!/usr/bin/env python3
# Expected to fail.
"""R18, C11, C12: after `cd` through a symbolic link, `restore`, `import` and `export` resolve ".." to another directory than the kernel does."""
import os, subprocess
from cluster import *
from clients_helpers import *


def check_parent_path():
    with Cluster(mount_count=1) as cluster:
        root, local = cluster.get_mount("lon"), cluster.work_directory
        for shot in ("sh010", "sh020"):
            os.makedirs(f"{root}/show/{shot}/comp")
            write_file(f"{root}/show/{shot}/notes.txt", f"{shot} old".encode())
        write_file(f"{root}/show/notes.txt", b"show notes")
        os.symlink("sh010/comp", f"{root}/show/current")
        past_time = take_timestamp()
        write_file(f"{root}/show/sh010/notes.txt", b"sh010 new")
        write_file(f"{root}/show/sh020/comp/final.exr", b"a frame of another shot")
        write_file(f"{local}/notes.txt", b"imported notes for sh010")
        working_directory = f"{root}/show/sh010/comp" if IS_CONTROL else f"{root}/show/current"

        def run_in_shell(command):
            return subprocess.run(["bash", "-c", f"cd {working_directory} && {command}"], capture_output=True, timeout=60)

        assert run_in_shell("cat ../notes.txt").stdout == b"sh010 new"
        problems = []
        if run_in_shell(f"{cluster.binary} export ../notes.txt {local}/exported").returncode == 0 and read_file(f"{local}/exported") != b"sh010 new":
            problems.append(f"`export ../notes.txt` gave {read_file(f'{local}/exported')!r}, but `cat ../notes.txt` gives b'sh010 new'")
        result = run_in_shell(f"{cluster.binary} restore .. --at {past_time}")
        if not os.path.exists(f"{root}/show/sh020/comp/final.exr"):
            problems.append(f"`restore .. --at` (exit code {result.returncode}) removed show/sh020/comp/final.exr, although .. is show/sh010")
        result = run_in_shell(f"{cluster.binary} import {local}/notes.txt ../notes.txt")
        if read_file(f"{root}/show/notes.txt") != b"show notes":
            problems.append(f"`import FILE ../notes.txt` (exit code {result.returncode}) overwrote show/notes.txt instead of show/sh010/notes.txt")
        check_promise(not problems, "; ".join(problems))


run_case(check_parent_path)
