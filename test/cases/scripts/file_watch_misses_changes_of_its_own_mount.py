#!/usr/bin/env python3
"""F3: an inotify watch on a file gets no event when the same mount overwrites it or appends to it. --control watches the directory."""
from cluster import *
from inotify_helpers import *


def check_changes(path, _):
    write_file(path, b"version 1")
    watch, root_watch = Watch(os.path.dirname(path) if IS_CONTROL else path), Watch(os.path.dirname(path))
    with open(path, "rb") as reader:
        write_file(path, b"version 2")
        watch.expect_events(IN_MODIFY | IN_CLOSE_WRITE, "an overwrite")
        check_promise(reader.read() == b"version 1", "an earlier reader lost its version")
    write_file(path, b"\n", os.O_APPEND)
    modify_time = os.stat(path).st_mtime_ns
    watch.expect_events(IN_MODIFY | IN_CLOSE_WRITE, "an append")
    os.chmod(path, 0o600)
    watch.expect_events(IN_ATTRIB, "a chmod")
    check_promise((read_file(path), os.stat(path).st_mtime_ns) == (b"version 2\n", modify_time), "the events changed the file")
    os.unlink(path)
    watch.expect_events(IN_DELETE if IS_CONTROL else IN_DELETE_SELF, "an unlink")
    names = {name for mask, name in root_watch.read_events(0) if mask & (IN_MODIFY | IN_ATTRIB | IN_CLOSE_WRITE)}
    check_promise(names == {os.path.basename(path)}, f"the watch of the root reported changes of {names}")


def check_replacement(path, _):
    for is_overwritten in (False, True):
        write_file(path, b"version 1")
        watch = Watch(os.path.dirname(path) if IS_CONTROL else path)
        if is_overwritten:
            write_file(path, b"version 2")
        write_file(path + ".new", b"version 3")
        os.rename(path + ".new", path)
        watch.expect_events(IN_MOVED_TO if IS_CONTROL else IN_DELETE_SELF, f"a rename over the file, with {is_overwritten=}")


run_file_cases(globals())
