#!/usr/bin/env python3
# Expected to fail.
"""R9, A3: an accepted policy of 0.72 MiB makes every save fail on mounts with a subtree certificate."""
import subprocess
from cluster import *


def check_policy_excerpt():
    with Cluster(mount_count=1) as cluster:
        subtree_mount, policy_path = cluster.work_directory + "/vendor", cluster.work_directory + "/policy.yaml"
        os.mkdir(cluster.get_mount("lon") + "/vendor")
        os.mkdir(subtree_mount)
        cluster.run_cli("cert", "issue", "vendor", "--site", "lon", "--subtree", "/vendor")
        rule_count = 15000 if IS_CONTROL else 18000
        source = "rules:\n" + "".join(f"- {{match: '**/sh{index:05}/**', place_on: van}}\n" for index in range(rule_count))
        write_file(policy_path, source.encode())
        if cluster.run_cli("policy", "apply", policy_path, check=False).returncode == 2:
            return "the policy was refused"
        log_path = cluster.work_directory + "/mount.log"
        with open(log_path, "w") as log:
            mount = subprocess.Popen([BINARY, "mount", subtree_mount, "--name", "vendor", "--no-fanout", "--cache-dir", cluster.work_directory + "/cache"],
                                     env=cluster.env, stderr=log)
        try:
            assert wait_until(lambda: os.path.ismount(subtree_mount), 30)
            write_file(subtree_mount + "/frame", b"pixels")
        except OSError as error:
            raise Violation(f"under a policy of {len(source)} bytes and {rule_count} globs, a save failed with {error.strerror!r}: "
                            + read_file(log_path).decode().split("error=")[-1].strip())
        finally:
            mount.terminate()
            mount.wait(60)


run_case(check_policy_excerpt)
