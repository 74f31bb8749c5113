#!/usr/bin/env python3
# Variant: --single-meta-node
"""S18, G2, M1: a meta leader whose shotfs.yaml predates the bucket acknowledges saves that the bucket's archive lacks, and `status --check` passes.

The rebuild after the loss of the site succeeds without those files. With --single-meta-node that node is certain to lead."""
import sys
from operator_helpers import *
from event_helpers import wait_until_rebuildable

META_NODE_COUNT = 1 if "--single-meta-node" in sys.argv else 3


def check_archive():
    with Cluster(mount_count=1, meta_nodes=META_NODE_COUNT, **ONE_SITE) as cluster:
        shot, node = cluster.get_mount("lon") + "/shot", f"lon-meta-{META_NODE_COUNT}"
        frames = write_frames(shot, 2, prefix="early")
        text = read_file(cluster.directory + "/shotfs.yaml").decode()
        if not IS_CONTROL:
            text = re.sub(r"(?m)^(bucket|links):\n(  .*\n)+", "", text)
        write_file(cluster.directory + "/previous.yaml", text.encode())
        stop_nodes(cluster, [node])
        process = subprocess.Popen([cluster.binary, "meta", "--name", node, "--config", cluster.directory + "/previous.yaml"], stderr=subprocess.DEVNULL)
        try:
            for _ in range(12):
                poll_until(lambda: not get_status(cluster)["problems"], 10, 0.5)
                time.sleep(1)
                leader = get_site_status(cluster, "lon")["leader"]
                if leader == node or process.poll() is not None:
                    break
                if not leader:  # An election is in progress.
                    continue
                cluster.run_dev("kill", leader)
                time.sleep(2)
                cluster.run_dev("start", leader)
            else:
                return f"{node} never became the leader"
            try:
                frames |= write_frames(shot, 3, prefix="late")
            except OSError as error:
                return f"the save was refused: {error.strerror}"
            time.sleep(3)
            problems = get_status(cluster)["problems"]
        finally:
            cluster.run_dev("kill", "lon")
            process.kill()
            process.wait()
        erase_disks(cluster, list_node_names(cluster, "lon", "meta", "volume", "mount"))
        start_nodes(cluster, list_node_names(cluster, "lon"))
        wait_until_rebuildable(cluster, "lon")
        cluster.run_cli("site", "rebuild", "lon")
        restart_mount(cluster, "lon")
        failures = list_unreadable_files(shot, frames)
        check_promise(not failures, f"status listed the problems {problems}; after the rebuild: {failures}")


run_case(check_archive)
