#!/usr/bin/env python3
# Expected to fail.
"""G2, S14: a running cluster that is given another cluster's bucket counts it as the second copy of its saves, and the other cluster deletes those copies.

docs/bucket.md: "a site does not serve if the bucket has the stamp of another cluster".
"""
import glob, select, socket, ssl, threading
from operator_helpers import *


def start_bucket_proxy(cluster):
    """Serves the cluster's bucket over plain HTTP on loopback, because its TLS accepts only that cluster's certificates. Returns the URL."""
    certificates = cluster.directory + "/certificates/"
    context = ssl.create_default_context(cafile=certificates + "ca.crt")
    context.check_hostname = False
    context.load_cert_chain(glob.glob(certificates + "lon-volume-1.*")[0])
    host, port = cluster.list_nodes()["bucket"]["address"].split(":")
    listener = socket.create_server(("127.0.0.1", 0))

    def relay_connection(client):
        try:
            with client, context.wrap_socket(socket.create_connection((host, int(port)))) as server:
                while True:
                    for source in select.select([client, server], [], [])[0]:
                        source.setblocking(False)
                        try:
                            data = source.recv(1 << 20)
                        except ssl.SSLWantReadError:
                            continue
                        finally:
                            source.setblocking(True)
                        if not data:
                            return
                        (server if source is client else client).sendall(data)
        except OSError:
            pass

    def accept_connections():
        while True:
            threading.Thread(target=relay_connection, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def check_shared_bucket():
    near_bucket = dict(sites=["lon", "van"], round_trip_ms=dict(lon=dict(van=250, bucket=10), van=dict(bucket=10)))
    with Cluster(mount_count=1, volume_nodes=2, **ONE_SITE) as first, Cluster(mount_count=1, **near_bucket) as second:
        count_objects = lambda: len(glob.glob(first.get_data_directory("bucket") + "/objects/shotfs/chunks-v2/*/*"))
        for _ in range(3):  # A cluster that has been in use has ended its first leases.
            stop_nodes(first, ["lon-mount-1"])
            first.run_dev("start", "lon-mount-1")
        if not IS_CONTROL:
            endpoint = start_bucket_proxy(first)
            shutil.copy(first.directory + "/bucket-credentials.yaml", second.directory)
            edit_config(second, lambda text: re.sub(r"endpoint: .*", "endpoint: " + endpoint, text).replace("  mutual_tls: true\n", ""))
            time.sleep(2)
        for name in list_node_names(second, "lon", "volume") + list_node_names(second, "van", "volume"):  # docs/storage.md: one at a time.
            stop_nodes(second, [name])
            start_nodes(second, [name])
        if not IS_CONTROL:
            wait_until(lambda: any("another namespace" in problem for problem in get_status(second)["problems"]), 50, 1)
        lon_state = get_site_status(second, "lon")["state"]
        try:
            frames = write_frames(second.get_mount("lon") + "/shot", 10)
        except OSError as error:
            return f"the save is refused: {error}"
        saved_count = count_objects()
        wait_until(lambda: count_objects() == 0, 70, 1)  # Each volume sweeps the bucket once a minute.
        second.run_dev("kill", "lon")
        failures = list_unreadable_files(second.get_mount("van") + "/shot", frames)
        check_promise(not failures, f"lon was {lon_state!r} and saved {saved_count} second copies in the foreign bucket, of which {count_objects()} remain; "
                                    f"after the loss of lon, {len(failures)} of {len(frames)} saved frames are unreadable: {failures[:2]}")


run_case(check_shared_bucket)
