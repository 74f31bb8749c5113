#!/usr/bin/env python3
"""A5: a user's resumed watch prints a name that existed only while its directory was below another user's mode-0700 directory.

With --control the directory stays there."""
import json, os, subprocess
from cluster import *
from access_helpers import *


def read_events(directory, is_last, *flags):
    with subprocess.Popen([BINARY, "watch", directory, "--json", *flags], user=BOB_UID, group=SHARED_GID, extra_groups=[],
                          env={}, cwd="/", stdout=subprocess.PIPE) as watch:
        events = [json.loads(watch.stdout.readline())]
        while not is_last(events[-1]):
            events.append(json.loads(watch.stdout.readline()))
        watch.kill()
        return events


def check_resumed_watch():
    with Cluster(mount_count=1) as cluster:
        mount = cluster.get_mount("lon")
        create_directory(mount + "/private", 0o700, ALICE_UID)
        create_directory(mount + "/private/shot", 0o755, ALICE_UID)
        cursor = read_events(mount, lambda event: True)[0]["cursor"]
        write_file(mount + "/private/shot/hero_dies.mov", b"embargoed")
        os.unlink(mount + "/private/shot/hero_dies.mov")
        write_file(mount + "/private/shot/manifest.json", b"{}")
        if not IS_CONTROL:
            os.rename(mount + "/private/shot", mount + "/shot")
        write_file(mount + "/last", b"")
        # Without --match, the event of a directory's arrival stands for its content.
        for flags, arrival in (((), "/shot"), (("--match", "**"), "/shot/manifest.json")):
            paths = {event.get("path", "") for event in read_events(mount, lambda event: event.get("path") == "/last", "--cursor", cursor, *flags)}
            is_revealed = any("hero_dies" in path or path.startswith("/private/") for path in paths)
            check_promise(not is_revealed and (IS_CONTROL or arrival in paths), f"the watch with {flags} printed {paths}")


run_case(check_resumed_watch)
