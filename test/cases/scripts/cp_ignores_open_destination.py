#!/usr/bin/env python3
"""B10, G15: a lock holder replaces its file with `shotfs cp`, then writes one byte through its descriptor, which brings back the old content.

With --new-file the destination is open and not yet saved, as after mkstemp, and `shotfs cp` fails. With --control GNU cp is used.
`import` and `restore`, the latter also without a key, replace the file too."""
# Variant: --new-file
import fcntl
from cluster import *
from clients_helpers import WITHOUT_KEY


def check_copy():
    with Cluster() as cluster:
        root = cluster.get_mount("lon")
        write_file(root + "/source", b"0 new content")
        commands = dict(cp=[*(["cp"] if IS_CONTROL else [BINARY, "cp"]), "source"])
        is_new_file = "--new-file" in sys.argv
        if not IS_CONTROL and not is_new_file:
            commands |= {"import": [BINARY, "import", "source"], "restore": [BINARY, "restore"], "restore_without_key": [BINARY, "restore"]}
        for name, command in commands.items():
            if not is_new_file:
                write_file(f"{root}/{name}", b"0 new content")
                write_file(f"{root}/{name}", b"0 old content")
                os.chmod(f"{root}/{name}", 0o666)
            with open(f"{root}/{name}", "xb" if is_new_file else "r+b", buffering=0) as destination:
                if not is_new_file:
                    fcntl.flock(destination, fcntl.LOCK_EX)
                result = subprocess.run([*command, name], cwd=root, capture_output=True, text=True, **(WITHOUT_KEY if name.endswith("without_key") else {}))
                check_promise(result.returncode == 0, result.stderr)
                destination.write(b"1")
            content = read_file(f"{cluster.get_mount('lon', 2)}/{name}")
            check_promise(content == b"1 new content", f"after {name} the file has {content!r}, expected b'1 new content'")


run_case(check_copy)
