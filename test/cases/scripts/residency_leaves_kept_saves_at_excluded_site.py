#!/usr/bin/env python3
# Expected to fail.
"""R10, R12: `wait` reports a residency rule as enforced while a mount of the excluded site keeps the confined file's
current bytes for a killed writer. Nothing removes them.

With --control the writer closes the file."""
import sys
from storage_helpers import *


def check_kept_bytes():
    with Cluster(mount_count=1) as cluster:
        mum, content = cluster.get_mount("mum"), os.urandom(200_000)
        os.mkdir(mum + "/finale")
        write_file(mum + "/finale/scene.usd", content)
        ending = "os.close(descriptor)" if IS_CONTROL else "os.kill(os.getpid(), 9)"
        subprocess.run([sys.executable, "-c", f"import os; descriptor = os.open('{mum}/finale/scene.usd', os.O_RDWR); os.pwrite(descriptor, b'x', 100000); {ending}"])
        time.sleep(1)
        cluster.apply_policy([dict(match="/finale/**", confine_to=["lon", "van"])])
        is_enforced = cluster.run_cli("wait", mum + "/finale", "--timeout", "60s", check=False).returncode == 0
        paths = [os.path.relpath(path, cluster.directory) for path in list_files_containing(cluster.get_data_directory("mum-*"), content[:32])]
        check_promise(not (is_enforced and paths), f"after `wait` returned, mum has the file's bytes in {paths}")


run_case(check_kept_bytes)
