"""Helpers for the scripts about restricted certificates, limits and residency."""
from storage_helpers import *
from access_helpers import *

NEAR_SITES = dict(meta_nodes=1, volume_nodes=2, round_trip_ms=dict(lon=dict(van=4, mum=2, bucket=6), van=dict(mum=4, bucket=6), mum=dict(bucket=6)))


@contextlib.contextmanager
def mount_certificate(cluster, name, site, *restrictions):
    """Issues a certificate, mounts it, and yields the mount point. The cache directory is the mount point plus "-cache"."""
    mount_point = f"{cluster.work_directory}/{name}"
    os.mkdir(mount_point)
    cluster.run_cli("cert", "issue", name, "--site", site, *restrictions)
    shutil.copytree(f"{cluster.directory}/bundles/{name}", mount_point + "-bundle")
    with open(mount_point + ".log", "wb") as log:
        mount = subprocess.Popen([BINARY, "mount", mount_point, "--config", mount_point + "-bundle/shotfs.yaml", "--name", name, "--no-fanout",
                                  "--cache-dir", mount_point + "-cache"], stderr=log)
    try:
        wait_until(lambda: os.path.ismount(mount_point), 30)
        yield mount_point
    finally:
        mount.terminate()
        mount.wait(60)


def get_site_status(cluster, site):
    return [" ".join(line.split()) for line in cluster.run_cli("policy", "status").stdout.splitlines() if line.startswith(site)]


def list_holders(cluster, pattern, marker):
    return [os.path.relpath(path, cluster.work_directory) for path in list_files_containing(pattern, marker)]
