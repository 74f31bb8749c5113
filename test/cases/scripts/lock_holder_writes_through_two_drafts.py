#!/usr/bin/env python3
"""F3, F6, G15: a lock's holder changes a file through two opens of different versions, and the result differs from that of a local file.

With --control no other mount saves between the opens, so they share one draft.
"""
import contextlib, ctypes, fcntl, mmap, random, signal
from cluster import *

LOCKS = {"flock": fcntl.flock, "range": lambda descriptor, operation: fcntl.lockf(descriptor, operation, 1)}
PUNCH_HOLE_KEEP_SIZE = 3


@contextlib.contextmanager
def open_two_drafts(path, other_path, content, earlier_flags=0):
    write_file(path, content if IS_CONTROL else b"old")
    earlier = os.open(path, os.O_RDWR | earlier_flags)
    if not IS_CONTROL:
        write_file(other_path, content)
    locked = os.open(path, os.O_RDWR)
    try:
        yield earlier, locked
    finally:
        os.close(locked)
        os.close(earlier)


def require_content(actual, expected, description):
    check_promise(actual == expected, f"{description}: {len(actual)} bytes {actual[:16]}, expected {len(expected)} bytes {bytes(expected[:16])}")


def apply_random_change(generator, descriptor, expected):
    offset, data, kind = generator.randrange(9000), generator.randbytes(generator.randrange(1, 5000)), generator.randrange(8)
    if kind == 0:
        size = generator.choice([0, offset, offset])
        os.ftruncate(descriptor, size)
        expected[:] = expected[:size].ljust(size, b"\0")
    elif kind == 1:
        assert ctypes.CDLL(None).fallocate(descriptor, PUNCH_HOLE_KEEP_SIZE, ctypes.c_int64(offset), ctypes.c_int64(len(data))) == 0
        expected[offset:offset + len(data)] = bytes(len(expected[offset:offset + len(data)]))
    elif kind == 2:
        os.fsync(descriptor)
    else:
        os.pwrite(descriptor, data, offset)
        expected[:] = expected[:offset].ljust(offset, b"\0") + data + expected[offset + len(data):]


def check_random_changes(path, other_path):
    for seed in range(8):
        generator = random.Random(seed)
        expected, set_lock = bytearray(generator.randbytes(6000)), list(LOCKS.values())[seed % 2]
        with open_two_drafts(f"{path}{seed}", f"{other_path}{seed}", expected) as (earlier, locked):
            set_lock(locked, fcntl.LOCK_EX)
            for step in range(12):
                apply_random_change(generator, generator.choice([earlier, locked]), expected)
                require_content(os.pread(locked, 20000, 0), expected, f"seed {seed}, step {step}, locked descriptor")
            set_lock(locked, fcntl.LOCK_UN)
            require_content(read_file(f"{other_path}{seed}"), expected, f"seed {seed}, after the unlock")
            write_file(f"{other_path}{seed}", b"next")
        require_content(read_file(f"{other_path}{seed}"), b"next", f"seed {seed}, after the closes")


def check_write_before_lock(path, other_path):
    for name, set_lock in LOCKS.items():
        with open_two_drafts(path + name, other_path + name, b"0new") as (earlier, locked):
            os.write(earlier, b"1")
            set_lock(locked, fcntl.LOCK_EX)
            os.pwrite(locked, b"%d" % (int(os.read(locked, 1)) + 1), 0)
        require_content(read_file(other_path + name), b"2new", name)


def check_store_after_write(path, other_path):
    for index in range(2):
        with open_two_drafts(f"{path}{index}", f"{other_path}{index}", b"0new") as descriptors:
            fcntl.flock(descriptors[1], fcntl.LOCK_EX)
            os.write(descriptors[0], b"1")
            with mmap.mmap(descriptors[index], 1) as mapping:
                mapping[0] += 1
                fcntl.flock(descriptors[1], fcntl.LOCK_UN)
        require_content(read_file(f"{other_path}{index}"), b"2new", f"mapping of descriptor {index}")


def check_append_after_truncation(path, other_path):
    with open_two_drafts(path, other_path, b"0new", os.O_APPEND) as (earlier, locked):
        fcntl.flock(locked, fcntl.LOCK_EX)
        os.ftruncate(earlier, 0)
        os.write(earlier, b"1")
        require_content(os.read(locked, 9), b"1", "locked descriptor")
    require_content(read_file(other_path), b"1", "other mount")


def check_copied_range(path, other_path):
    write_file(path + ".source", b"1")
    with open_two_drafts(path, other_path, b"0new") as (earlier, locked), open(path + ".source") as source:
        fcntl.flock(locked, fcntl.LOCK_EX)
        os.copy_file_range(source.fileno(), earlier, 1)
        require_content(os.read(locked, 9), b"1new", "locked descriptor")


def check_killed_writer(path, other_path):
    """The killed child has no descriptor of the locked draft."""
    for name, set_lock in LOCKS.items():
        error = None
        try:
            with open_two_drafts(path + name, other_path + name, b"0new") as (earlier, locked):
                set_lock(locked, fcntl.LOCK_EX)
                assert subprocess.run(["sh", "-c", "printf 1; kill -9 $$"], stdout=earlier).returncode == -signal.SIGKILL
        except OSError as close_error:
            error = close_error
            with contextlib.suppress(OSError):
                os.close(earlier)
        require_content(read_file(other_path + name), b"0new", name)
        check_promise(error is not None, f"{name}: the close of the locked descriptor reported no error")


run_file_cases(globals())
