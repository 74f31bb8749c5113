#!/usr/bin/env python3
"""C9, A5, B3: a watch without a key never reports a world-readable manifest that another user delivers with `cp -a` or `shotfs import`.

Both create each directory with mode 0700, and set its mode last. With --control the watch has a key.
With --no-history a rule retains no earlier permissions."""
# Variant: --no-history
from cluster import *
from clients_helpers import *

PUBLISHER = dict(user=4202, group=4202, extra_groups=[], cwd="/")


def check_delivery():
    with Cluster(mount_count=1) as cluster:
        shows, source = cluster.get_mount("lon") + "/shows", cluster.work_directory + "/delivery"
        if "--no-history" in sys.argv:
            cluster.apply_policy([dict(match="/**", keep_versions="0s")])
        os.mkdir(shows)
        os.chmod(shows, 0o777)
        os.mkdir(source)
        write_file(source + "/manifest.json", b"{}")
        os.mkdir(source + "/frames")
        for number in range(1001, 1006):
            write_file(f"{source}/frames/beauty.{number}.exr", os.urandom(100_000))
        with Watcher(cluster, shows, "--match", "**/manifest.json", **({} if IS_CONTROL else WITHOUT_KEY)) as watcher:
            names = [f"{tool}{index}" for tool in ("import", "cp") for index in range(3)]
            for name in names:
                command = [BINARY, "import"] if name.startswith("import") else ["cp", "-a"]
                subprocess.run([*command, source, f"{shows}/{name}"], check=True, stdout=subprocess.DEVNULL, **PUBLISHER)
                subprocess.run(["cat", f"{shows}/{name}/manifest.json"], check=True, stdout=subprocess.DEVNULL, **WITHOUT_KEY)
            os.makedirs(shows + "/private/public")
            os.chmod(shows + "/private", 0o700)
            os.chmod(shows + "/private/public", 0o700)
            write_file(shows + "/private/public/manifest.json", b"{}")
            os.chmod(shows + "/private/public", 0o755)
            write_file(shows + "/manifest.json", b"{}")
            assert watcher.wait_for_path("/shows/manifest.json")
        check_promise(IS_CONTROL or not any("private" in path for _, path in watcher.list_changes()), "the watch named a file below a private directory")
        missed_names = [name for name in names if f"/shows/{name}/manifest.json" not in dict(map(reversed, watcher.list_changes()))]
        check_promise(not missed_names, f"the watch passed the manifests of {missed_names}, which its user can read, without an event")


run_case(check_delivery)
