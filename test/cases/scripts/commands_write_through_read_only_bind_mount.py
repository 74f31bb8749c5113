#!/usr/bin/env python3
# Expected to fail.
"""A5, F24: shotfs cp and restore change and remove files through a read-only bind mount, as in a container's read-only volume."""
import datetime, errno, os, subprocess, time
from cluster import *
from access_helpers import *


def check_read_only_bind_mount():
    with Cluster() as cluster, UserProcess(BOB_UID) as bob:
        shot, bound = cluster.get_mount("lon") + "/shot", cluster.work_directory + "/bound"
        create_directory(shot, 0o755, BOB_UID)
        bob.run_call(write_file, shot + "/approved", b"approved")
        bob.run_call(write_file, shot + "/rejected", b"rejected")
        time.sleep(0.2)
        past_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
        time.sleep(0.2)
        bob.run_call(write_file, shot + "/newest", b"newest")
        os.mkdir(bound)
        subprocess.run(["mount", "--bind", "-o", "ro", shot, bound], check=True)
        try:
            assert bob.try_call(write_file, bound + "/approved", b"x").errno == errno.EROFS
            if IS_CONTROL:
                bob.try_call(os.unlink, bound + "/newest")
            else:
                run_cli_as_user(BOB_UID, "restore", bound, "--at", past_time)
                run_cli_as_user(BOB_UID, "cp", bound + "/rejected", bound + "/approved")
        finally:
            subprocess.run(["umount", "--lazy", bound], check=True)
        contents = {name: read_file(f"{shot}/{name}").decode() for name in sorted(os.listdir(shot))}
        check_promise(contents == {name: name for name in ("approved", "newest", "rejected")},
                      f"open gives EROFS on the bind mount, but restore --at and cp through it left {contents}")


run_case(check_read_only_bind_mount)
