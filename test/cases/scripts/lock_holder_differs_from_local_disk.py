#!/usr/bin/env python3
"""F3, G15: random calls of a lock's holder, through opens and mappings of different versions, give other results than on a local disk.

Two mounts take turns. SEEDS=FIRST:END selects the sequences. With --control there is one mount.
"""
import fcntl, mmap, random, struct
from limits_helpers import *

MAX_SIZE = 12000
OPEN_FLAGS = [os.O_RDWR, os.O_RDWR, os.O_RDWR, os.O_WRONLY, os.O_WRONLY | os.O_APPEND, os.O_RDWR | os.O_APPEND]


def set_ofd_lock(descriptor, operation, length):
    lock_type = fcntl.F_WRLCK if operation == fcntl.LOCK_EX else fcntl.F_UNLCK
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", lock_type, 0, 0, length, 0))


LOCKS = {
    "flock": fcntl.flock,
    "ofd": lambda descriptor, operation: set_ofd_lock(descriptor, operation, 0),
    "range": lambda descriptor, operation: set_ofd_lock(descriptor, operation, 1 << 20),
    "posix": fcntl.lockf,
}


class Open:
    """One open of the file on a mount, and one of the file on the local disk."""

    def __init__(self, path, local_path, flags):
        self.flags, self.mappings = flags, None
        self.descriptors = [os.open(name, flags) for name in (path, local_path)]
        self.is_writable, self.is_readable = flags & os.O_ACCMODE != os.O_RDONLY, flags & os.O_ACCMODE != os.O_WRONLY

    def close(self):
        for mapping in self.mappings or []:
            mapping.close()
        for descriptor in self.descriptors:
            os.close(descriptor)


class Sequence:
    def __init__(self, seed, paths, local_path):
        self.generator, self.paths, self.local_path = random.Random(seed), paths, local_path
        self.opens, self.calls = {path: [] for path in paths}, []
        self.lock_name = list(LOCKS)[seed % len(LOCKS)]

    def compare(self, description, call, arguments):
        self.calls.append(description)
        actual, expected = map(call, arguments)
        if actual != expected and isinstance(actual, bytes):
            offset = len(os.path.commonprefix([actual, expected]))
            actual, expected = (f"{len(data)} bytes with {data[offset:offset + 4]} at {offset}" for data in (actual, expected))
        check_promise(actual == expected, f"{actual}, expected {expected}")

    def call(self, opened, description, call):
        self.compare(f"{opened.descriptors[0]}: {description}", call, opened.descriptors)

    def add_open(self, path, flags):
        opened = Open(path, self.local_path, flags)
        self.calls.append(f"{opened.descriptors[0]} = open on mount {self.paths.index(path)} with {flags:#o}")
        self.opens[path].append(opened)
        return opened

    def close_open(self, path, opened):
        self.calls.append(f"{opened.descriptors[0]}: close")
        self.opens[path].remove(opened)
        opened.close()

    def write(self, opened):
        offset, data = self.generator.randrange(MAX_SIZE // 2), self.generator.randbytes(self.generator.choice([1, 30, 5000]))
        self.call(opened, f"write {len(data)} at {offset}", lambda descriptor: os.pwrite(descriptor, data, offset))

    def access_mapping(self, opened):
        size = os.stat(self.local_path).st_size
        if size == 0 or opened.flags & os.O_ACCMODE != os.O_RDWR or opened.flags & os.O_APPEND:
            return
        opened.mappings = opened.mappings or [mmap.mmap(descriptor, size) for descriptor in opened.descriptors]
        size = min(size, len(opened.mappings[0]))
        offset = self.generator.randrange(size)
        data = self.generator.randbytes(min(size - offset, 20))
        if self.generator.random() < 0.7:
            store = lambda mapping: mapping.__setitem__(slice(offset, offset + len(data)), data)
            self.compare(f"{opened.descriptors[0]}: store {len(data)} at {offset}", store, opened.mappings)
        else:
            self.compare(f"{opened.descriptors[0]}: load", lambda mapping: mapping[:size], opened.mappings)

    def run_locked_call(self, path, locker):
        opened = self.generator.choice([other for other in self.opens[path] if other.is_writable or other is locker])
        kind = self.generator.choice(["write"] * 4 + ["read"] * 4 + ["map"] * 4 + ["truncate", "fsync", "stat", "open", "close", "lock"])
        if kind == "write" and opened.is_writable:
            self.write(opened)
        elif kind == "read" and opened.is_readable:
            length = self.generator.choice([100, 1 << 20])
            self.call(opened, f"read {length}", lambda descriptor: os.pread(descriptor, length, 0))
        elif kind == "map":
            self.access_mapping(opened)
        elif kind == "truncate" and opened.is_writable:
            size = self.generator.choice([0, self.generator.randrange(MAX_SIZE)])
            self.call(opened, f"truncate to {size}", lambda descriptor: os.ftruncate(descriptor, size))
        elif kind == "fsync":
            self.call(opened, "fsync", os.fsync)
            self.compare_saved_content(path)
        elif kind == "stat":
            self.call(opened, "stat", lambda descriptor: os.fstat(descriptor).st_size)
        elif kind == "open":
            self.add_open(path, self.generator.choice(OPEN_FLAGS) | self.generator.choice([0, os.O_TRUNC]))
        elif kind == "close" and opened is not locker and self.lock_name != "posix":
            self.close_open(path, opened)
        elif kind == "lock":
            self.set_lock(locker, fcntl.LOCK_EX)

    def set_lock(self, locker, operation):
        self.call(locker, "lock" if operation == fcntl.LOCK_EX else "unlock", lambda descriptor: LOCKS[self.lock_name](descriptor, operation) and None)

    def compare_saved_content(self, path):
        other_path = self.paths[self.paths.index(path) - 1]
        # The close of a descriptor of this process would release its POSIX locks.
        self.compare("read on the other mount", lambda name: subprocess.check_output(["cat", name]), [other_path, self.local_path])

    def run_turn(self, path):
        self.add_open(path, self.generator.choice(OPEN_FLAGS))
        if self.generator.random() < 0.15:
            self.add_open(path, os.O_RDWR | os.O_TRUNC)
        # A read-only descriptor keeps its version until it takes a lock, so each is locked at once.
        if self.lock_name == "flock" and self.generator.random() < 0.3:
            locker = self.add_open(path, os.O_RDONLY)
        else:
            locker = self.generator.choice(self.opens[path])
        writer = self.generator.choice(self.opens[path])
        if writer.is_writable and not any(opened.flags & os.O_TRUNC for opened in self.opens[path]) and self.generator.random() < 0.2:
            self.write(writer)
        self.set_lock(locker, fcntl.LOCK_EX)
        for _ in range(self.generator.randrange(12)):
            self.run_locked_call(path, locker)
        if locker.is_readable:
            self.call(locker, "read all", lambda descriptor: os.pread(descriptor, 1 << 20, 0))
        self.set_lock(locker, fcntl.LOCK_UN)
        self.compare_saved_content(path)
        while len(self.opens[path]) > 4:
            self.close_open(path, self.generator.choice(self.opens[path]))

    def run(self):
        content = self.generator.randbytes(6000)
        for path in self.paths[0], self.local_path:
            write_file(path, content)
        for turn in range(8):
            self.run_turn(self.paths[turn % len(self.paths)])
        for path in self.paths:
            for opened in list(self.opens[path]):
                self.close_open(path, opened)
        for path in self.paths:
            self.compare_saved_content(path)


def run_sequence(seed, paths, local_path):
    """Reports whether the sequence passed. It runs in a child, because a mapping with a wrong size gives SIGBUS."""
    child = os.fork()
    if child == 0:
        sequence = Sequence(seed, paths, local_path)
        try:
            sequence.run()
        except Exception as error:
            print(f"seed {seed} with {sequence.lock_name}: {error!r} after", "; ".join(sequence.calls), flush=True)
            os._exit(1)
        os._exit(0)
    exit_code = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    if exit_code < 0:
        print(f"seed {seed}: signal {-exit_code}", flush=True)
    return exit_code == 0


def check_random_calls(path, other_path):
    seeds = range(*map(int, os.environ.get("SEEDS", "0:24").split(":")))
    with tempfile.TemporaryDirectory() as directory:
        paths = [path] if IS_CONTROL else [path, other_path]
        failed = [seed for seed in seeds if not run_sequence(seed, [f"{name}{seed}" for name in paths], f"{directory}/{seed}")]
    check_promise(not failed, f"{len(failed)} of {len(seeds)} sequences differ: {failed}")


def check_two_mounts():
    with Cluster(**NEAR_SITES) as cluster:
        check_random_calls(f"{cluster.get_mount('lon')}/file", f"{cluster.get_mount('lon', 2)}/file")


if __name__ == "__main__":
    run_case(check_two_mounts)
