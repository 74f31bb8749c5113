#!/usr/bin/env python3
# Expected to fail.
"""G11, F6: closing a descriptor that was passed to a worker over a socket saves the truncation, and the old frame is lost."""
import os, socket, subprocess, sys
from cluster import *
from saves_helpers import *

OPENER_SOURCE = """
import socket, sys
connection = socket.socket(fileno=int(sys.argv[2]))
with open(sys.argv[1], "wb") as file:
    socket.send_fds(connection, [b"x"], [file.fileno()])
    connection.recv(1)
"""


def check_passed_descriptor():
    with Cluster() as cluster:
        path, other_path = get_paths(cluster, "beauty.1001.exr")
        write_file(path, b"old frame")
        worker_socket, opener_socket = socket.socketpair()
        opener = subprocess.Popen([sys.executable, "-c", OPENER_SOURCE, path, str(opener_socket.fileno())], pass_fds=[opener_socket.fileno()])
        descriptor = socket.recv_fds(worker_socket, 1, 1)[1][0]
        if IS_CONTROL:
            os.write(descriptor, b"new")
        worker_socket.send(b"x")
        opener.wait(60)
        content = read_file(other_path)
        os.write(descriptor, b" frame")
        os.close(descriptor)
        check_promise(content == b"old frame", f"another mount read {content!r} while the worker still had the file open")


run_case(check_passed_descriptor)
