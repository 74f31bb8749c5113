#!/usr/bin/env python3
"""S15, S18, O15: nothing verifies or replaces a corrupt object of the only site's archive, not even fsck.

Cases: page (a bit of the checkpoint), name (a bit of a file name in the log), head (the newest segment is truncated). --control corrupts nothing."""
import concurrent.futures, glob
from operator_helpers import *
from event_helpers import wait_until_rebuildable


def list_objects(cluster, prefix):
    return sorted(glob.glob(f"{cluster.get_data_directory('bucket')}/objects/shotfs/archive-v1/1/{prefix}/*"))


def corrupt_object(path, transform):
    if not IS_CONTROL:
        write_file(path, transform(read_file(path)))


def rebuild_after_fsck(cluster):
    fsck = cluster.run_cli("fsck", check=False)
    time.sleep(3)
    status = cluster.run_cli("status", check=False).stdout.strip().splitlines()[-1]
    cluster.run_dev("kill", "lon")
    erase_disks(cluster, list_node_names(cluster, "lon", "meta", "volume", "mount"))
    start_nodes(cluster, list_node_names(cluster, "lon"))
    wait_until_rebuildable(cluster, "lon")
    rebuild = cluster.run_cli("site", "rebuild", "lon", check=False)
    check_promise(rebuild.returncode == 0, f"fsck exited with {fsck.returncode} and status said {status!r}, but: {rebuild.stderr.strip()}")
    restart_mount(cluster, "lon")
    names = os.listdir(cluster.get_mount("lon"))
    check_promise(names == ["manifest"], f"the rebuilt site lists {names}")


def check_page(cluster):
    corrupt_object(list_objects(cluster, "pages")[0], lambda data: data[:100] + bytes([data[100] ^ 1]) + data[101:])
    rebuild_after_fsck(cluster)


def check_name(cluster):
    path = next(path for path in list_objects(cluster, "log") if b"manifest" in read_file(path))
    corrupt_object(path, lambda data: data.replace(b"manifest", b"lanifest", 1))
    rebuild_after_fsck(cluster)


def check_head(cluster):
    time.sleep(5)
    corrupt_object(list_objects(cluster, "log")[0], lambda data: data[:-1])
    time.sleep(12)  # An idle leader reads the head every 10 s.
    fsck = cluster.run_cli("fsck", check=False)
    try:
        write_file(cluster.get_mount("lon") + "/later", b"later")
    except OSError as error:
        raise Violation(f"fsck exited with {fsck.returncode}, but a save gave {error}; status: {cluster.run_cli('status', check=False).stdout.strip().splitlines()[-1]}")


def run_check(name):
    with Cluster(mount_count=1, **ONE_SITE) as cluster:
        write_file(cluster.get_mount("lon") + "/manifest", b"saved")
        try:
            globals()["check_" + name](cluster)
        except Violation as violation:
            return f"{name}: {violation}"


def run_cases():
    with concurrent.futures.ThreadPoolExecutor() as pool:
        violations = list(filter(None, pool.map(run_check, [argument for argument in sys.argv[1:] if argument != "--control"] or ["page", "name", "head"])))
    check_promise(not violations, "; ".join(violations))


run_case(run_cases)
