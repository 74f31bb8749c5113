"""Makes the system calls that a test requests, one per line, on the Unix socket in the first argument.

Each process has its own connection. It first sends its process ID, and then one result per request.
"""

import os
import sys
from _signal import SIGKILL  # The C modules load several times faster than their wrappers.
from _socket import AF_UNIX, socket


def connect():
    connection = socket(AF_UNIX)
    connection.connect(sys.argv[1])
    connection.send(b"%d\n" % os.getpid())
    return connection


def close_descriptor(descriptor):
    os.close(int(descriptor))
    if descriptor == "1":  # No later open or socket may get this number.
        os.set_inheritable(os.open(os.devnull, os.O_WRONLY), True)


def race_with_killed_child(descriptor, write_count, child_descriptor, child_offset):
    for _ in range(write_count):
        os.pwrite(descriptor, b"new", 0)
    child = os.fork()
    if child == 0:
        os.pwrite(child_descriptor, b"x", child_offset)
        os.kill(os.getpid(), SIGKILL)
    os.waitpid(child, 0)


def run_program():
    os.execv(sys.executable, [sys.executable, "-S", *sys.argv])


def load_record_calls():
    sys.dont_write_bytecode = True
    import record_calls  # Its modules load slowly.

    CALLS.update(record_calls.CALLS)


CALLS = {
    "load": load_record_calls,
    "open": lambda path, flags: os.open(path, int(flags), 0o644),
    "write": lambda descriptor, offset, text: os.pwrite(int(descriptor), text.encode(), int(offset)),
    "dup": lambda descriptor: os.dup(int(descriptor)),
    "redirect": lambda descriptor: os.dup2(int(descriptor), 1),
    "close": close_descriptor,
    "race": lambda *numbers: race_with_killed_child(*map(int, numbers)),
    "fork": os.fork,
    "exec": run_program,
    "exit": lambda: os._exit(0),
}

connection = connect()
while request := connection.recv(4096):
    name, *arguments = request.decode().split()
    try:
        result = CALLS[name](*arguments) or 0
    except OSError as error:
        result = -error.errno
    if name == "fork" and result == 0:
        connection.close()
        connection = connect()
    else:
        connection.send(b"%d\n" % result)
