#!/usr/bin/env python3
# Expected to fail.
"""C11, C12: copying a tree that holds a killed export's temporary file gives the real file that file's partial content."""
import glob, os, subprocess
from cluster import *
from clients_helpers import *

FILE_SIZE = 64 << 20


def check_copy():
    with Cluster(mount_count=1) as cluster:
        root, backup = cluster.get_mount("lon"), cluster.work_directory + "/backup"
        os.mkdir(f"{root}/shot")
        content = os.urandom(FILE_SIZE)
        write_file(f"{root}/shot/cache.abc", content)
        cluster.run_cli("export", f"{root}/shot", backup)
        if not IS_CONTROL:  # The next backup is killed, and leaves the previous version beside a temporary file.
            write_file(f"{root}/shot/cache.abc", os.urandom(FILE_SIZE))
            export = subprocess.Popen([cluster.binary, "export", f"{root}/shot", backup], stdout=subprocess.DEVNULL)
            wait_until(lambda: any(os.path.getsize(path) for path in glob.glob(f"{backup}/.*")) or export.poll() is not None, 60, 0.001)
            export.kill()
            export.wait()
        expected = read_file(f"{backup}/cache.abc")
        assert len(expected) == FILE_SIZE
        cluster.run_cli("import", backup, f"{root}/recovered")
        assert read_file(f"{root}/recovered/cache.abc") == expected
        delivery = cluster.work_directory + "/delivery"
        result = cluster.run_cli("export", f"{root}/recovered", delivery, check=False)
        if result.returncode != 0:
            return result.stderr
        delivered = read_file(f"{delivery}/cache.abc")
        check_promise(delivered == expected, f"export exited with 0, but cache.abc has {len(delivered)} bytes of another file, expected its own {FILE_SIZE}")


run_case(check_copy)
