#!/usr/bin/env python3
"""C11: a repeated `import` or `export` keeps a hard link whose names have become separate files in the source. With --control they never were linked."""
from limits_helpers import *


def check_import():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster:
        source, destination = cluster.work_directory + "/source", cluster.get_mount("lon") + "/shot"
        os.mkdir(source)
        write_file(source + "/first", b"frame")
        (shutil.copy2 if IS_CONTROL else os.link)(source + "/first", source + "/second")
        cluster.run_cli("import", source, destination)
        cluster.run_cli("export", destination, source + "-export")
        os.unlink(source + "/second")
        shutil.copy2(source + "/first", source + "/second")
        cluster.run_cli("import", source, destination)
        cluster.run_cli("export", destination, source + "-export")
        for copy in (destination, source + "-export"):
            check_promise(not os.path.samefile(copy + "/first", copy + "/second"), f"two files of the source are one file in {copy}")


run_case(check_import)
