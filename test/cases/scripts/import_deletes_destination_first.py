#!/usr/bin/env python3
# Expected to fail.
"""C12, G13: `import` removes a hard-linked destination before it writes the new one, so an import that is killed leaves the path missing."""
import os, subprocess
from cluster import *


def check_import():
    with Cluster(mount_count=1, bandwidth="100Mbit/s") as cluster:
        root, source = cluster.get_mount("lon"), cluster.work_directory + "/source"
        os.mkdir(source)
        write_file(f"{source}/bark.tx", b"old")
        cluster.run_cli("import", source, f"{root}/assets")
        if not IS_CONTROL:
            os.link(f"{root}/assets/bark.tx", f"{root}/snapshot.tx")
        write_file(f"{source}/bark.tx", os.urandom(64 << 20))
        process = subprocess.Popen([cluster.binary, "import", source, f"{root}/assets"], stdout=subprocess.DEVNULL)
        wait_until(lambda: process.poll() is not None or not os.path.exists(f"{root}/assets/bark.tx"), 60)
        process.kill()
        process.wait()
        time.sleep(2)
        check_promise(os.path.exists(f"{root}/assets/bark.tx"), "assets/bark.tx exists in the source and existed in the destination, but is gone after an interrupted import")


run_case(check_import)
