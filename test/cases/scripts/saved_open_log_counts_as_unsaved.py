#!/usr/bin/env python3
"""F15: `export` without a key and `exec` report unsaved changes in an open, idle log whose bytes are all saved."""
from access_helpers import *
from operator_helpers import *


def check_saved_log():
    with Cluster(**ONE_SITE) as cluster:
        shot, other_shot, backup = cluster.get_mount("lon") + "/shot", cluster.get_mount("lon", 2) + "/shot", cluster.work_directory + "/backup"
        for directory in shot, backup:
            create_directory(directory, 0o755, ALICE_UID)
        violations = []
        for name, flags, needs_fsync in ("append.log", os.O_APPEND, False), ("redirect.log", os.O_TRUNC, False), ("synced.txt", os.O_APPEND, True), ("synced.db", 0, True):
            descriptor = os.open(f"{shot}/{name}", os.O_WRONLY | os.O_CREAT | flags, 0o644)
            os.write(descriptor, b"started\n")
            if needs_fsync:
                os.fsync(descriptor)
            wait_until(lambda: not list_unreadable_files(other_shot, {name: b"started\n"}), 20)
            time.sleep(1)
            if IS_CONTROL:
                os.close(descriptor)
            result = run_cli_as_user(ALICE_UID, "export", shot, backup)
            if not IS_CONTROL:
                os.close(descriptor)
            if result.returncode != 0:
                violations.append("export: " + result.stderr.strip())
        # The task starts a helper that outlives it, and ends once another mount shows the helper's whole log.
        task = f"(echo started; exec sleep {0 if IS_CONTROL else 60}) > {shot}/helper.log 2>&1 & echo $!; until grep -qs started {other_shot}/helper.log; do sleep 0.2; done; sleep 1"
        start_time = time.monotonic()
        result = cluster.run_cli("exec", "--mount", shot, "--", "sh", "-c", task, check=False)
        if not IS_CONTROL:
            os.kill(int(result.stdout.split()[0]), signal.SIGTERM)
        if result.returncode != 0:
            violations.append(f"exec, after {time.monotonic() - start_time:.0f} s: {result.stderr.strip()}")
        check_promise(not violations, "; ".join(violations))


run_case(check_saved_log)
