#!/usr/bin/env python3
"""F18, G16 (known bug 21): in a healthy cluster, calls fail with ESTALE while another mount changes the modes of their ancestors.

Every mode allows the calls. --control sets the modes that the directories already have.
"""
import collections, itertools, threading
from cluster import *

ANCESTORS = ["/d" * depth for depth in range(1, 31)]


def check_calls():
    with Cluster() as cluster:
        root, other_root = cluster.get_mount("lon"), cluster.get_mount("lon", 2)
        os.makedirs(root + ANCESTORS[-1])
        path = root + ANCESTORS[-1] + "/frame.exr"
        write_file(path, b"frame")
        deadline, errors, call_count = time.monotonic() + 20, collections.Counter(), 0

        def change_modes():
            for mode, ancestor in itertools.cycle(itertools.product([0o755 if IS_CONTROL else 0o775, 0o755], ANCESTORS)):
                if errors or time.monotonic() > deadline:
                    return
                os.chmod(other_root + ancestor, mode)

        changer = threading.Thread(target=change_modes)
        changer.start()
        while changer.is_alive():
            for name, call in dict(stat=os.stat, read=read_file, write_open=lambda path: write_file(path, b"", flags=0)).items():
                call_count += 1
                try:
                    call(path)
                except OSError as error:
                    errors[name, error.strerror] += 1
        check_promise(not errors, f"{dict(errors)} in {call_count} calls")


run_case(check_calls)
