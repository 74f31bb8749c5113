#!/usr/bin/env python3
"""G15: processes on two mounts contend for a lock, and each updates a file through opens of different versions, which it shares with the others.

Each turn increments a counter twice and appends the result. With --control there is one mount.
"""
import fcntl, mmap, random
from limits_helpers import *

PROCESS_COUNT, TURN_COUNT, SIZE = 6, 25, 8


def read_counter(generator, opens):
    descriptor, mapping = generator.choice(opens)
    return int(mapping[:SIZE] if generator.random() < 0.5 else os.pread(descriptor, SIZE, 0))


def write_counter(generator, opens, value):
    descriptor, mapping = generator.choice(opens)
    if generator.random() < 0.5:
        mapping[:SIZE] = b"%08d" % value
    else:
        os.pwrite(descriptor, b"%08d" % value, 0)


def run_turns(path, seed, set_lock):
    generator, opens, appender = random.Random(seed), [], os.open(path, os.O_WRONLY | os.O_APPEND)
    for _ in range(TURN_COUNT):
        if len(opens) == 3:
            descriptor, mapping = opens.pop(generator.randrange(3))
            mapping.close()
            os.close(descriptor)
        descriptor = os.open(path, os.O_RDWR)
        opens.append((descriptor, mmap.mmap(descriptor, SIZE)))
        locker = generator.choice(opens)[0]
        set_lock(locker, fcntl.LOCK_EX)
        for _ in range(2):
            write_counter(generator, opens, read_counter(generator, opens) + 1)
        os.write(appender, b"%08d" % read_counter(generator, opens))
        set_lock(locker, fcntl.LOCK_UN)


def check_updates(paths, set_lock):
    write_file(paths[0], b"0" * SIZE)
    children = []
    for index in range(PROCESS_COUNT):
        children.append(os.fork())
        if children[-1] == 0:
            try:
                run_turns(paths[index % len(paths)], index, set_lock)
            except Exception:
                traceback.print_exc()
                os._exit(1)
            os._exit(0)
    statuses = [os.waitpid(child, 0)[1] for child in children]
    check_promise(not any(statuses), f"{set_lock.__name__}: the processes ended with the statuses {statuses}")
    content, total = read_file(paths[0]), 2 * PROCESS_COUNT * TURN_COUNT
    values = [int(content[offset:offset + SIZE]) for offset in range(0, len(content), SIZE)]
    check_promise(values == [total, *range(2, total + 1, 2)], f"{set_lock.__name__}: the counter and the appended values are {values}")


def check_both_locks():
    with Cluster(**NEAR_SITES) as cluster:
        for set_lock in fcntl.flock, fcntl.lockf:
            check_updates([f"{cluster.get_mount('lon', index)}/{set_lock.__name__}" for index in ([1] if IS_CONTROL else [1, 2])], set_lock)


if __name__ == "__main__":
    run_case(check_both_locks)
