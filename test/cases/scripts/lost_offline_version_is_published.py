#!/usr/bin/env python3
"""B11, G3, O11: another site shows a version from offline mode that has lost its bytes, and has been replaced since.

van saves a frame, 1.2 MB of notes and the frame again, and loses its volumes. lon must keep the earlier version both while the
second save blocks the drain, and while it imports the notes after van has saved the frame a third time."""
from operator_helpers import *


def check_lost_version(note_count=20, bandwidth="10Mbit/s"):
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, bandwidth=bandwidth, **TWO_SITES) as cluster:
        shot, volumes = cluster.get_mount("van") + "/shot", list_node_names(cluster, "van", "volume")
        frames = write_frames(shot, 1)
        (name,) = frames

        def is_final():
            try:
                return read_file(f"{cluster.get_mount('lon')}/shot/{name}") == b"final"
            except OSError as error:
                raise Violation(f"lon shows a version whose read gives: {error.strerror}")

        cluster.run_cli("sync", cluster.get_mount("lon"))
        cluster.run_dev("partition", "van")
        wait_until(lambda: cluster.run_cli("site", "offline", "van", check=False).returncode == 0, 60, 0.5)
        write_frames(shot, 1)
        for _ in range(note_count):
            os.setxattr(shot, "user.note", os.urandom(60_000))
        write_frames(shot, 1)
        stop_nodes(cluster, volumes)
        erase_disks(cluster, volumes[:1] if IS_CONTROL else volumes)
        start_nodes(cluster, volumes)
        restart_mount(cluster, "van")
        cluster.run_dev("heal")
        is_blocked = lambda: any("has lost its local copies" in problem for problem in get_status(cluster)["problems"])
        assert IS_CONTROL or poll_until(is_blocked, 60, 0.3), "status does not name the lost file"
        poll_until(is_final, 2)
        write_file(f"{shot}/{name}", b"final")
        check_promise(poll_until(is_final, 60, 0.01), f"lon lacks the third save after 60 s: {get_status(cluster)['problems']}")


if __name__ == "__main__":
    run_case(check_lost_version)
