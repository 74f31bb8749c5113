#!/usr/bin/env python3
"""E1, E3, E5: a mount syncs no directory of its failed saves, so a power loss undoes its latest changes to them.

The mount's cache directory is on ext4 in an image file. A power loss is SIGKILL and EXT4_IOC_SHUTDOWN without a flush.
--control syncs that file system first. Arguments select cases: discard, keep."""
import fcntl, struct
from storage_helpers import *
from event_helpers import wait_for_link_state, wait_for_partition, wait_until_writable

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
NODE = "lon-mount-1"


def mount_disk(cluster):
    # commit=60 only widens the window, which is 5 s by default on ext4 and 30 s on XFS.
    subprocess.run(["mount", "-o", "loop,commit=60", cluster.work_directory + "/disk.img", cluster.get_data_directory(NODE)], check=True)
    cluster.run_dev("start", NODE)


def lose_power(cluster):
    directory = cluster.get_data_directory(NODE)
    cluster.run_dev("kill", NODE)
    if IS_CONTROL:
        subprocess.run(["sync", "--file-system", directory], check=True)
    descriptor = os.open(directory, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)
    subprocess.run(["umount", directory], check=True)
    mount_disk(cluster)


def list_failed_saves(cluster):
    return json.loads(cluster.run_cli("errors", cluster.get_mount("lon"), "--json", check=False).stdout)["failed_saves"]


def read_after_retries(cluster, name):
    poll_until(lambda: not list_failed_saves(cluster), 15, 0.5)
    return read_file(f"{cluster.get_mount('lon', 2)}/{name}")


def cut_off_site(cluster):
    cluster.run_dev("partition", "lon")
    wait_for_partition(cluster, "lon")


def check_discard(cluster, path):
    cut_off_site(cluster)
    assert time_call(write_file, path, b"discarded\n")[0] == "EIO"
    subprocess.run(["sync", "--file-system", cluster.get_data_directory(NODE)], check=True)
    cluster.run_cli("errors", cluster.get_mount("lon"), "--discard", ",".join(save["id"] for save in list_failed_saves(cluster)))
    lose_power(cluster)
    cluster.run_dev("heal")
    content = read_after_retries(cluster, "discard")
    check_promise(content == b"old\n", f"`errors --discard` exited with 0, but the file is {content}")


def check_keep(cluster, path):
    cut_off_site(cluster)
    assert time_call(write_file, path, b"new\n")[0] == "EIO"
    wait_until(lambda: [save["retry"] for save in list_failed_saves(cluster)] == ["automatic"], 5)
    time.sleep(1)
    lose_power(cluster)
    cluster.run_dev("heal")
    content = read_after_retries(cluster, "keep")
    check_promise(content == b"new\n", f"the save was listed as automatic, but the file is {content} and `errors` gives {list_failed_saves(cluster)}")


def run_cases():
    violations = []
    with Cluster(sites=["lon", "van"], round_trip_ms=dict(lon=dict(van=20, bucket=20), van=dict(bucket=20)), meta_nodes=1, volume_nodes=2) as cluster:
        edit_config(cluster, lambda text: text + "save_timeout: 2s\n")
        cluster.run_dev("kill", NODE)
        subprocess.run(["mkfs.ext4", "-q", cluster.work_directory + "/disk.img", "256M"], check=True, capture_output=True)
        try:
            mount_disk(cluster)
            for name in [argument for argument in sys.argv[1:] if argument != "--control"] or ["discard", "keep"]:
                try:
                    write_file(f"{cluster.get_mount('lon')}/{name}", b"old\n")
                    globals()["check_" + name](cluster, f"{cluster.get_mount('lon')}/{name}")
                except Violation as violation:
                    violations.append(f"{name}: {violation}")
                wait_until(lambda: cluster.run_cli("status", "--check", check=False).stdout.count("cut off") == 0, 30, 1)
                wait_until_writable(cluster.get_mount("lon"))
                wait_for_link_state(cluster, "ready", lambda *_: True)
        finally:
            cluster.run_dev("kill", NODE, check=False)
            subprocess.run(["umount", "--lazy", cluster.get_data_directory(NODE)])
    check_promise(not violations, "; ".join(violations))


run_case(run_cases)
