#!/usr/bin/env python3
# Expected to fail.
"""A4: on a root-squash mount, root may move another user's directory, and may neither import nor touch a writable file, unlike uid 65534."""
import shutil, subprocess
from cluster import *
from access_helpers import *

NOBODY_ID = 65534


def list_outcomes(cluster, squashed_mount, uid, directory_name):
    """Returns whether each command succeeds for uid."""
    directory, squashed = f"{cluster.get_mount('lon')}/{directory_name}", f"{squashed_mount}/{directory_name}"
    create_directory(directory, 0o777)
    create_directory(directory + "/target", 0o777)
    create_directory(directory + "/alice", 0o755, ALICE_UID)
    write_file(directory + "/stamp", b"")
    os.chmod(directory + "/stamp", 0o666)
    commands = {
        "move directory": ["mv", squashed + "/alice", squashed + "/target/"],
        "touch": ["touch", squashed + "/stamp"],
        "import": [BINARY, "import", cluster.work_directory + "/source", squashed + "/imported"],
    }
    return {name: subprocess.run(command, user=uid, group=uid, extra_groups=[], cwd="/", capture_output=True, timeout=30).returncode == 0
            for name, command in commands.items()}


def check_root_squash():
    with Cluster(mount_count=1) as cluster:
        squashed_mount, bundle = cluster.work_directory + "/squashed", cluster.work_directory + "/bundle"
        os.mkdir(squashed_mount)
        os.mkdir(cluster.work_directory + "/source")
        write_file(cluster.work_directory + "/source/frame", b"pixels")
        cluster.run_cli("cert", "issue", "farm", "--site", "lon", "--root-squash")
        shutil.copytree(cluster.directory + "/bundles/farm", bundle)
        mount = subprocess.Popen([BINARY, "mount", squashed_mount, "--config", bundle + "/shotfs.yaml", "--name", "farm", "--no-fanout",
                                  "--cache-dir", cluster.work_directory + "/cache"], stderr=subprocess.DEVNULL)
        try:
            assert wait_until(lambda: os.path.ismount(squashed_mount), 30)
            expected = list_outcomes(cluster, squashed_mount, NOBODY_ID, "expected")
            actual = list_outcomes(cluster, squashed_mount, NOBODY_ID if IS_CONTROL else 0, "actual")
        finally:
            mount.terminate()
            mount.wait(60)
        check_promise(actual == expected, f"success for root is {actual}, and for uid {NOBODY_ID} {expected}")


run_case(check_root_squash)
