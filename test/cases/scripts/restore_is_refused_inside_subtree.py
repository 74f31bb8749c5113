#!/usr/bin/env python3
"""R20: on a subtree's mount, `restore` refuses a user below a private ancestor, and a version whose name was a hard link when it was removed.

With --control the ancestor can be searched, and there is no link."""
from clients_helpers import *
from limits_helpers import *


def check_restore():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster:
        shows = cluster.get_mount("lon") + "/shows"
        os.makedirs(shows + "/vendor")
        os.chmod(shows + "/vendor", 0o777)
        os.chmod(shows, 0o755 if IS_CONTROL else 0o750)
        write_file(shows + "/private", b"secret")
        write_file(shows + "/private", b"public")
        os.link(shows + "/private", shows + "/vendor/shared")
        os.unlink(shows + "/private")
        with mount_certificate(cluster, "vendor", "lon", "--subtree", "/shows/vendor") as root:
            subprocess.run(["sh", "-c", f"echo 1 > {root}/scene; echo 2 > {root}/scene"], check=True, **WITHOUT_KEY)
            write_file(root + "/frame", b"first")
            past_time = take_timestamp()
            write_file(root + "/frame", b"second")
            if not IS_CONTROL:
                os.link(root + "/frame", root + "/published")
            os.unlink(root + "/frame")
            errors = cluster.run_cli("restore", root + "/scene", check=False, **WITHOUT_KEY).stderr
            errors += cluster.run_cli("restore", root + "/frame", "--at", past_time, check=False).stderr
            check_promise(not errors, errors)
            check_promise((read_file(root + "/scene"), read_file(root + "/frame")) == (b"1\n", b"first"), "restore brought back another version")
            cluster.run_cli("restore", root + "/shared", "--version", "1", check=False)
            check_promise(read_file(root + "/shared") == b"public", "restore revealed a version from outside the subtree")


run_case(check_restore)
