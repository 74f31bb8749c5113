#!/usr/bin/env python3
"""S6. Another program fills the file systems of a site's volumes once, and an operator shortens keep_versions to free space.
The index cannot record that deletion, although the ballast holds space for it, so nothing is freed. After 15 s the
volumes count as down, until they are killed.

With --control the disks are not filled."""
import concurrent.futures, contextlib
from operator_helpers import *
from storage_helpers import MEBIBYTE


@contextlib.contextmanager
def attach_small_disk(cluster, name):
    directory = cluster.get_data_directory(name)
    cluster.run_dev("kill", name)
    os.rename(directory, directory + ".old")
    os.mkdir(directory)
    subprocess.run(["truncate", "-s", "200M", directory + ".image"], check=True)
    subprocess.run(["mkfs.ext4", "-q", "-m0", "-b4096", directory + ".image"], check=True)
    subprocess.run(["mount", "-o", "loop", directory + ".image", directory], check=True)
    try:
        subprocess.run(["cp", "-a", directory + ".old/.", directory], check=True)
        cluster.run_dev("start", name)
        yield directory
    finally:
        cluster.run_dev("kill", name, check=False)
        subprocess.run(["umount", "--lazy", directory])


def fill_disk(directory):
    with open(directory + "/filler", "wb") as file:
        for step in (MEBIBYTE, 4096):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)


def check_deletion():
    with Cluster(mount_count=1, meta_nodes=1, volume_nodes=2, **TWO_SITES) as cluster, contextlib.ExitStack() as stack:
        disks = [stack.enter_context(attach_small_disk(cluster, name)) for name in list_node_names(cluster, "lon", "volume")]
        wait_until_healthy(cluster)
        mount = cluster.get_mount("lon")
        os.mkdir(mount + "/old")
        with concurrent.futures.ThreadPoolExecutor(64) as pool:
            list(pool.map(lambda index: write_file(f"{mount}/old/{index}", os.urandom(70_000)), range(1000)))
        cluster.run_cli("rm", mount + "/old")
        for name in list_node_names(cluster, "lon", "volume"):  # After a restart, the next large commit needs a new log file.
            stop_nodes(cluster, [name])
            start_nodes(cluster, [name])
        for directory in [] if IS_CONTROL else disks:
            fill_disk(directory)

        cluster.apply_policy([dict(match="/**", keep_versions=0)])  # As docs/operations.md advises.
        is_freed = poll_until(lambda: all(shutil.disk_usage(directory).free > 50 * MEBIBYTE for directory in disks), 20)
        check_promise(is_freed, f"20 s after 70 MB expired, the disks have {[shutil.disk_usage(directory).free for directory in disks]} free bytes; "
                      f"status: {get_status(cluster)['problems']}")


run_case(check_deletion)
