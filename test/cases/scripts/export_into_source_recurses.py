#!/usr/bin/env python3
# Expected to fail.
"""C11: `export` and `import` into a directory inside their source copy their own output again and again, where `cp` refuses."""
import os, subprocess
from cluster import *

MAX_DEPTH = 30


def check_overlap():
    with Cluster(mount_count=1) as cluster:
        recursing_commands = []
        for command in ("export", "import"):
            source = f"{cluster.get_mount('lon')}/{command}"
            os.mkdir(source)
            write_file(f"{source}/scene.blend", b"scene")
            process = subprocess.Popen([cluster.binary, command, source, source + ("-backup" if IS_CONTROL else "/backup")], stdout=subprocess.DEVNULL)
            is_nested = lambda: os.path.isdir(source + "/backup" * MAX_DEPTH)
            wait_until(lambda: is_nested() or process.poll() is not None, 40)
            process.kill()
            process.wait()
            if is_nested():
                recursing_commands.append(command)
        check_promise(not recursing_commands, f"{recursing_commands} nested {MAX_DEPTH} copies of the destination in the source before they were killed")


run_case(check_overlap)
