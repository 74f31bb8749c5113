#!/usr/bin/env python3
# Expected to fail.
"""F6, F3, B4: a process that is killed inside open(O_CREAT | O_EXCL) at a remote site leaves an empty file at every site."""
import os, time
from cluster import *
from saves_helpers import *

FILE_COUNT = 5


def check_killed_creates():
    with Cluster() as cluster:
        os.mkdir(cluster.get_mount("lon") + "/shot")
        cluster.run_cli("sync", cluster.get_mount("van"))
        for index in range(FILE_COUNT):
            writer = start_child("""
                print(flush=True)
                descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL)  # The flags of cp and tar for a new file.
                wait_for_parent()
            """, f"{cluster.get_mount('van')}/shot/plate.{1001 + index}.exr")
            if IS_CONTROL:
                writer.stdout.readline()  # The open has returned.
            time.sleep(0.08)  # Half of the round trip to the directory's owner.
            finish_child(writer, kill=True)
        time.sleep(15)
        sizes = {entry.name: entry.stat().st_size for entry in os.scandir(cluster.get_mount("lon") + "/shot")}
        check_promise(not sizes, f"no file was closed or synced, but another site lists these names and sizes: {sizes}")


run_case(check_killed_creates)
