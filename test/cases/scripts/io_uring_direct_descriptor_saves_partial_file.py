#!/usr/bin/env python3
"""F6, G11: with an io_uring direct descriptor, a killed writer's partial file is saved."""
import signal
from io_uring_helpers import *


def check_killed_writer(path, other_path):
    write_file(other_path, OLD_FRAME)
    pid = os.fork()
    if pid == 0:
        try:
            ring = Ring()
            start_overwrite(ring, path, NEW_FRAME[:50_000])
            os.kill(os.getpid(), signal.SIGKILL)
        finally:
            traceback.print_exc()
            os._exit(2)
    if not os.WIFSIGNALED(os.waitpid(pid, 0)[1]):
        raise RuntimeError("the writer failed before it was killed")
    is_replaced = poll_until(lambda: read_file(other_path) != OLD_FRAME, 3)
    check_promise(not is_replaced, f"after SIGKILL another mount reads {len(read_file(other_path))} of {len(NEW_FRAME)} bytes")


run_file_cases(globals())
