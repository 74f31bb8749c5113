#!/usr/bin/env python3
"""R18, R19: `restore --at` stops for good, after a passing dry run, if a file or link must replace the root of a rule."""
import datetime
from operator_helpers import *


def check_restore():
    with Cluster(mount_count=1, **TWO_SITES) as cluster:
        shot = cluster.get_mount("lon") + "/shot"
        if not IS_CONTROL:
            cluster.apply_policy([dict(match="/shot/cache/**", durability="site")])
        frames = write_frames(shot, 3)
        os.symlink("../shared-cache", shot + "/cache")
        time.sleep(0.1)
        past_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
        time.sleep(0.1)
        os.unlink(shot + "/cache")
        write_frames(shot + "/cache", 1)
        write_frames(shot, 3)
        cluster.run_cli("restore", shot, "--at", past_time, "--dry-run")
        results = [cluster.run_cli("restore", shot, "--at", past_time, check=False) for _ in range(2)]
        failures = list_unreadable_files(shot, frames)
        check_promise(results[1].returncode == 0 and not failures and os.path.islink(shot + "/cache"),
                      f"the dry run passed, but {len(failures)} frames are not restored after two attempts: {results[1].stderr.strip()}")


run_case(check_restore)
