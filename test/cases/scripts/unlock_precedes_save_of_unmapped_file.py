#!/usr/bin/env python3
"""G15: under a lock file, a process maps and closes a data file, stores to it and unmaps it. The next holder, on another mount, misses the stores.

With --control it calls msync first.
"""
import fcntl
from mapping_helpers import *

PROCESS_COUNT, COUNTER_FILE_SIZE = 8, 1 << 20
INCREMENT = f"""
import fcntl
from mapping_helpers import *
path, lock_call, ending = sys.argv[1:]
if lock_call != "none":
    lock = os.open(path + ".lock", os.O_RDWR)
    getattr(fcntl, lock_call)(lock, fcntl.LOCK_EX)
with open(path, "r+b") as file:
    address = libc.mmap(None, {COUNTER_FILE_SIZE}, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), 0)
ctypes.memmove(address, bytes([ctypes.string_at(address, 1)[0] + 1]) + os.urandom({COUNTER_FILE_SIZE - 1}), {COUNTER_FILE_SIZE})
if {IS_CONTROL}:
    libc.msync(ctypes.c_void_p(address), {COUNTER_FILE_SIZE}, 4)  # MS_SYNC
if ending == "unlock":
    libc.munmap(address, {COUNTER_FILE_SIZE})
    getattr(fcntl, lock_call)(lock, fcntl.LOCK_UN)
os._exit(0)
"""


def run_increments(path, other_path, lock_call, ending):
    write_file(path, bytes(COUNTER_FILE_SIZE))
    write_file(path + ".lock", b"")
    processes = []
    for target in [path, other_path] * (PROCESS_COUNT // 2):
        wrapper = ["flock", target + ".lock"] if lock_call == "none" else []
        processes.append(subprocess.Popen([*wrapper, sys.executable, "-c", INCREMENT, target, lock_call, ending], cwd=sys.path[0]))
    exit_codes = [process.wait() for process in processes]
    check_promise(not any(exit_codes), f"the exit codes are {exit_codes}")
    with open(path + ".lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_SH)  # The last holder's flock ends just after its exit.
        counter = read_file(path)[0]
    check_promise(counter == PROCESS_COUNT, f"{PROCESS_COUNT} increments under a lock gave {counter}")


def check_unlock(path, other_path):
    run_increments(path, other_path, "flock", "unlock")


def check_exit_with_fcntl_lock(path, other_path):
    run_increments(path, other_path, "lockf", "exit")


def check_exit_with_flock(path, other_path):
    run_increments(path, other_path, "flock", "exit")


def check_child_of_flock_command(path, other_path):
    run_increments(path, other_path, "none", "exit")


def check_file_that_is_still_mapped(path, other_path):
    write_file(path, b"o" * SIZE)
    with open(path + ".lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        address, other_address = map_and_close(path, 2)
        ctypes.memset(address, ord("n"), SIZE // 2)
        libc.munmap(address, SIZE)
        fcntl.flock(lock, fcntl.LOCK_UN)
    content = read_file(other_path)
    libc.munmap(other_address, SIZE)
    check_promise(content == b"o" * SIZE, "the unlock of another file saved a partial file")


run_file_cases(globals())
