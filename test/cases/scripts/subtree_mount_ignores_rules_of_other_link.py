#!/usr/bin/env python3
"""R3, R10: a subtree mount cannot save a file whose other hard link has a stricter rule, and uploads its confined bytes to an excluded site.

With --durability the subtree has `durability: site`, and the other link has no rule. With --control the mount's certificate has no subtree."""
# Variant: --durability
from cluster import *

MARKER = b"embargoed frame!"
IS_CONFINED = "--durability" not in sys.argv


def check_save():
    with Cluster(mount_count=1) as cluster:
        root, mount_point = cluster.get_mount("lon"), cluster.work_directory + "/farm"
        for path in (root + "/shots", root + "/finale", mount_point):
            os.mkdir(path)
        write_file(root + "/shots/frame.exr", bytes(100_000))
        os.link(root + "/shots/frame.exr", root + "/finale/frame.exr")
        cluster.apply_policy([dict(match="/finale/**", confine_to=["lon", "van"]) if IS_CONFINED else dict(match="/shots/**", durability="site")])
        cluster.run_cli("wait", root + "/finale", "--timeout", "90s")
        cluster.run_cli("cert", "issue", "farm", "--site", "lon", *([] if IS_CONTROL else ["--subtree", "/shots"]))
        mount = subprocess.Popen([BINARY, "mount", mount_point, "--config", cluster.directory + "/bundles/farm/shotfs.yaml", "--name", "farm", "--no-fanout",
                                  "--cache-dir", cluster.work_directory + "/cache"], stderr=subprocess.DEVNULL)
        violations = []
        try:
            wait_until(lambda: os.path.ismount(mount_point), 30)
            try:
                write_file(mount_point + ("/shots" if IS_CONTROL else "") + "/frame.exr", MARKER * 20_000)
            except OSError as error:
                violations.append(f"the close at an allowed site failed: {error}")
            time.sleep(10)
            cluster.run_cli("wait", root + "/finale", "--timeout", "60s")
            for name in cluster.list_nodes():
                if IS_CONFINED and name.startswith(("mum-volume", "bucket")) and subprocess.run(["grep", "-rqaF", MARKER, cluster.get_data_directory(name)]).returncode == 0:
                    violations.append(f"{name} stores the confined bytes")
        finally:
            mount.terminate()
            mount.wait(60)
        check_promise(not violations, "; ".join(violations))


run_case(check_save)
