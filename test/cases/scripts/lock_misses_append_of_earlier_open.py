#!/usr/bin/env python3
"""F3, G15: a lock holder's descriptor misses its append or mapped store through an open from before another mount's save.

A read-only or mapped descriptor misses writes of that open, and one of two opens with O_TRUNC those of the other.
With --control no other mount saves."""
import contextlib, fcntl, mmap, signal, threading
from cluster import *


def read_after_change(path, other_path, earlier_mode, locked_mode, change, expected):
    write_file(path, b"0")
    with open(path, earlier_mode, buffering=0) as earlier:
        if not IS_CONTROL:
            write_file(other_path, b"0")
        with open(path, locked_mode, buffering=0) as locked:
            fcntl.flock(locked, fcntl.LOCK_EX)
            change(earlier)
            content = locked.read()
    check_promise(content == expected, f"the locked descriptor read {content}, expected {expected}")


def check_append(path, other_path):
    read_after_change(path, other_path, "ab", "r+b", lambda file: file.write(b"1"), b"01")


def check_store(path, other_path):
    read_after_change(path, other_path, "r+b", "r+b", lambda file: mmap.mmap(file.fileno(), 1).write(b"1"), b"1")


def check_read_only_lock(path, other_path):
    read_after_change(path, other_path, "r+b", "rb", lambda file: file.write(b"1"), b"1")


@contextlib.contextmanager
def open_under_lock(path, other_path, earlier_mode, locked_mode, content):
    write_file(path, content if IS_CONTROL else b"old")
    with open(path, earlier_mode, buffering=0) as earlier:
        if not IS_CONTROL:
            write_file(other_path, content)
        with open(path, locked_mode, buffering=0) as locked:
            fcntl.flock(locked, fcntl.LOCK_EX)
            yield earlier, locked


def require_content(path, expected):
    content = read_file(path)
    check_promise(content == expected, f"the other mount read {content[:40]}, expected {expected[:40]}")


def check_two_mappings(path, other_path):
    with open_under_lock(path, other_path, "r+b", "r+b", b"\0") as files:
        with mmap.mmap(files[0].fileno(), 1) as first, mmap.mmap(files[1].fileno(), 1) as second:
            for mapping in [first, second] * 20:
                mapping[0] += 1
    require_content(other_path, bytes([40]))


def check_increments_beside_stores(path, other_path):
    """A thread stores to another byte of the page."""
    with open_under_lock(path, other_path, "r+b", "r+b", b"\0\0") as (earlier, locked), mmap.mmap(locked.fileno(), 2) as mapping:
        is_done = threading.Event()

        def store_until_done():
            while not is_done.wait(0.0002):
                mapping[1] = 7

        thread = threading.Thread(target=store_until_done)
        thread.start()
        try:
            for _ in range(200):
                os.pwrite(earlier.fileno(), bytes([os.pread(locked.fileno(), 1, 0)[0] + 1]), 0)
        finally:
            is_done.set()
            thread.join()
        mapping[1] = 7
    require_content(other_path, bytes([200, 7]))


def check_append_beside_other_mount(path, other_path):
    """The append of a mount without a lock is kept, and each of the holder's is saved once."""
    with open_under_lock(path, other_path, "ab", "a+b", b"0") as (earlier, locked):
        earlier.write(b"1")
        write_file(other_path, b"x", os.O_APPEND)
        locked.write(b"2")
        earlier.write(b"3")
    require_content(other_path, b"0x123")


def check_two_truncations(path, other_path):
    for index in range(4):
        if index < 2:
            write_file(f"{path}{index}", b"old")
        with open(f"{path}{index}", "wb", buffering=0) as first, open(f"{path}{index}", "wb", buffering=0) as second:
            fcntl.flock([first, second][index % 2], fcntl.LOCK_EX)
            os.pwrite(first.fileno(), b"1", 0)
            os.pwrite(second.fileno(), b"2", 1)
        require_content(f"{other_path}{index}", b"12")


def check_reader_keeps_version(path, other_path):
    write_file(path, b"old")
    with open(path, "ab") as locked, open(path, "rb", buffering=0) as reader:
        fcntl.flock(locked, fcntl.LOCK_EX)
        write_file(path, b"newer")
        content = reader.read()
    check_promise(content == b"old", f"a descriptor without a lock read {content}")
    require_content(other_path, b"newer")


def check_close_of_idle_open(path, other_path):
    """It shares the locked draft, and must not save half of the holder's record."""
    with open_under_lock(path, other_path, "r+b", "r+b", b"00") as (earlier, _):
        idle = open(path, "r+b")
        earlier.write(b"1")
        idle.close()
        require_content(other_path, b"00")
        earlier.write(b"1")
    require_content(other_path, b"11")


def check_killed_holder(path, other_path):
    for index, locked_mode in enumerate(["rb", "r+b", "ab"]):
        child = os.fork()
        if child == 0:
            try:
                with open_under_lock(f"{path}{index}", f"{other_path}{index}", "r+b", locked_mode, b"whole"), open(f"{path}{index}", "wb", buffering=0) as file:
                    file.write(b"half")
                    os.kill(os.getpid(), signal.SIGKILL)
            finally:
                os._exit(2)
        assert os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == -signal.SIGKILL
        with open(f"{other_path}{index}", "rb") as next_holder:
            fcntl.flock(next_holder, fcntl.LOCK_EX)
            require_content(f"{other_path}{index}", b"whole")
        require_content(f"{path}{index}", b"whole")


def check_append_after_periodic_save(path, other_path):
    """Both drafts of a log have overwrites, which periodic saves have committed."""
    with contextlib.ExitStack() as stack:
        pairs = [stack.enter_context(open_under_lock(f"{path}{index}.log", f"{other_path}{index}.log", "r+b", "r+b", b"00")) for index in range(2)]
        for earlier, locked in pairs:
            os.pwrite(earlier.fileno(), b"1", 0)
            os.pwrite(locked.fileno(), b"2", 1)
        is_saved = lambda: all(read_file(f"{other_path}{index}.log") == b"12" for index in range(2))
        assert wait_until(is_saved, 60)
        for index, files in enumerate(pairs):
            os.pwritev(files[index].fileno(), [b"3"], 0, os.RWF_APPEND)
            os.fsync(files[index].fileno())
    for index in range(2):
        require_content(f"{other_path}{index}.log", b"123")


def check_large_overwrite(path, other_path):
    """The locked descriptor saves chunks that it has only shown."""
    content = os.urandom(9 << 20)
    with open_under_lock(path, other_path, "r+b", "r+b", b"0") as (earlier, locked):
        earlier.write(content)
        check_promise(locked.read() == content, "the locked descriptor read other bytes")
        locked.write(b"end")
    require_content(other_path, content + b"end")


run_file_cases(globals())
