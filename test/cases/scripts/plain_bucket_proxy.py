"""Lets a second cluster reach the bucket of a first."""
import glob, select, socket, ssl, threading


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
