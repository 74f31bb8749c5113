#!/usr/bin/env python3
# Expected to fail.
"""E1, E2, E5: a close that fails because a partial overwrite could not fetch its chunk is treated as a killed writer.

Its bytes are not kept, the file can be renamed with its old content, and a later manifest is retried ahead of it.
--control overwrites the whole frame, which needs no fetch.
"""
import contextlib, json, os
from cluster import *
from history_helpers import *

OLD_FRAME, NEW_HEADER = b"o" * 200_000, b"n" * 4096


def check_failed_patch():
    with Cluster() as cluster:
        cluster.apply_policy([dict(match="/**", place_on=["lon", "mum"])])
        os.mkdir(cluster.get_mount("lon") + "/shot")
        for name in ("frame.1001.exr", "frame.1002.exr"):
            write_file(f"{cluster.get_mount('lon')}/shot/{name}", OLD_FRAME)
        cluster.run_cli("sync", cluster.get_mount("van"))
        directory = cluster.get_mount("van") + "/shot"
        cluster.run_dev("partition", "van")
        try:
            write_file(directory + "/frame.1001.exr", *((NEW_HEADER + OLD_FRAME[4096:], os.O_TRUNC) if IS_CONTROL else (NEW_HEADER, 0)))
            raise RuntimeError("close succeeded at a cut-off site")
        except OSError:
            pass
        with contextlib.suppress(OSError):
            write_file(directory + "/manifest", b"frame.1001.exr has the new header\n")
        saves = json.loads(cluster.run_cli("errors", directory, "--json", check=False).stdout)["failed_saves"]
        heal_and_sync(cluster, "van")
        other_directory = cluster.get_mount("van", 2) + "/shot"
        has_manifest = wait_until(lambda: os.path.exists(other_directory + "/manifest"), 15)
        is_frame_saved = read_file(other_directory + "/frame.1001.exr").startswith(NEW_HEADER)
        problems = ["the manifest was retried although its frame is unsaved"] if has_manifest and not is_frame_saved else []
        with contextlib.suppress(OSError):
            os.rename(directory + "/frame.1001.exr", directory + "/final.1001.exr")
            problems += [] if is_frame_saved else ["the frame was renamed with its old content"]
        check_promise(not problems, f"{'; '.join(problems)}; failed saves during the cut: {[(save['path'], save['retry']) for save in saves]}")


run_case(check_failed_patch)
