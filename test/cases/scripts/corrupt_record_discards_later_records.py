#!/usr/bin/env python3
"""S2, O9 (known bug 19): after a crash, a volume erases every intact record that follows a corrupt one in its segment's last 8 MiB.

Each of two volumes has one flipped bit, in different chunks, so every chunk has an intact copy. The control stops the volumes with SIGTERM."""
import glob
from operator_helpers import *


def flip_bit(cluster, volume, content):
    for path in glob.glob(cluster.get_data_directory(volume) + "/chunks/*.segment"):
        offset = read_file(path).find(content[:64])
        if offset >= 0:
            with open(path, "r+b") as segment:
                segment.seek(offset)
                segment.write(bytes([content[0] ^ 1]))
            return
    raise RuntimeError(f"no segment of {volume} has the content")


def check_replay():
    with Cluster(mount_count=1, volume_nodes=2, **ONE_SITE) as cluster:
        cluster.apply_policy([dict(match="/scratch/**", durability="site")])
        cluster.run_cli("sync", cluster.get_mount("lon"))  # The mount reads the policy.
        scratch, volumes = cluster.get_mount("lon") + "/scratch", list_node_names(cluster, "lon", "volume")
        frames = write_frames(scratch, 8)
        if IS_CONTROL:
            stop_nodes(cluster, volumes)
        cluster.run_dev("kill", "lon")
        for volume, content in zip(volumes, list(frames.values())[1:]):
            flip_bit(cluster, volume, content)
        start_nodes(cluster, list_node_names(cluster, "lon"))
        restart_mount(cluster, "lon")
        failures = list_unreadable_files(scratch, {name: frames[name] for name in list(frames)[-2:]})
        check_promise(not failures, f"frames 1 and 2 had one corrupt copy each; the last two frames, with two intact copies: {failures}")


run_case(check_replay)
