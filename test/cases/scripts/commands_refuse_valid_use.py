#!/usr/bin/env python3
"""C2, C4: `exec` fails a task that recovers from a denied open, `verify` a link out of the mount, and `restore` a dangling link."""
import os
from cluster import *
from clients_helpers import *


def check_commands():
    with Cluster(mount_count=1) as cluster:
        root, violations = cluster.get_mount("lon") + "/shot", []
        os.mkdir(root)
        os.chmod(root, 0o777)

        def check_exit_code(expected, *arguments, **options):
            result = cluster.run_cli(*arguments, check=False, **options)
            if result.returncode != expected:
                violations.append(f"{arguments[0]} {arguments[-1]!r} exited with {result.returncode}, expected {expected}: {result.stderr}")

        for index, (expected, script) in enumerate((
            (0, "echo new > source; cp -f source f; cmp source f"),
            (0, """/usr/bin/python3 -c 'import sqlite3; sqlite3.connect("f").execute("select * from sqlite_master")'"""),
            (1, "echo new > f || true; true < f"),  # Reading the old content does not replace the denied write.
            (1, "true <> f || cat f"),  # Nor does the open of another process.
        )):
            mode, expected = (644, 0) if IS_CONTROL else (444, expected)
            task = f"mkdir {root}/{index}; cd {root}/{index}; touch f; chmod {mode} f; {script}"
            check_exit_code(expected, "exec", "--mount", root, "--", "bash", "-ec", task, **WITHOUT_KEY)

        for mode, name, expected in ((0o711, "a.1001.exr", 0), (0o700, "notes", 0), (0o700, "b.1001.exr", 1)):
            outside, delivery = f"{cluster.work_directory}/outside-{name}", f"{root}/delivery-{name[0]}"
            os.mkdir(outside)
            os.chmod(outside, 0o755 if IS_CONTROL else mode)
            write_file(f"{outside}/target", b"frame")
            os.mkdir(delivery)
            write_file(f"{delivery}/beauty.1001.exr", b"frame")
            os.symlink(f"{outside}/target", f"{delivery}/{name}")
            check_exit_code(0 if IS_CONTROL else expected, "verify", "--frames", "1001", delivery, **WITHOUT_KEY)

        write_file(f"{root}/v1", b"frame")
        for name, options in (("with-key", {}), ("without-key", WITHOUT_KEY)) if not IS_CONTROL else ():
            link = f"{root}/{name}"
            os.symlink("v1", link)
            os.symlink("missing", link + ".new")
            os.rename(link + ".new", link)
            check_exit_code(0, "restore", link, **options)
            cluster.run_cli("sync", root)
            if os.readlink(link) != "v1":
                violations.append(f"{name} points to {os.readlink(link)}, expected v1")
        check_promise(not violations, "\n".join(violations))


run_case(check_commands)
