#!/usr/bin/env python3
# Expected to fail.
"""G11: the opener's close saves the truncation of a file whose descriptor is still queued in a socket. With --control it has been received."""
import socket
from cluster import *


def check_queued_descriptor(path, other_path):
    write_file(path, b"old frame")
    sender, receiver = socket.socketpair()
    with open(path, "wb") as file:
        socket.send_fds(sender, [b"x"], [file.fileno()])
        descriptors = socket.recv_fds(receiver, 1, 1)[1] if IS_CONTROL else None
    content = read_file(other_path)
    with open((descriptors or socket.recv_fds(receiver, 1, 1)[1])[0], "wb") as file:
        file.write(b"new frame")
    check_promise(content == b"old frame", f"another mount read {content} before the receiver wrote")


run_file_cases(globals())
