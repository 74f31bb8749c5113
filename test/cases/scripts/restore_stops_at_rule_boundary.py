#!/usr/bin/env python3
"""R18, R19, R5: `restore --at` stops midway, on every attempt, if a file was moved into `durability: site` and saved there. --dry-run passes.

With --residency a later residency rule separates the two paths instead. With --deleted, `restore DIRECTORY` cannot bring back a
retained file whose directory has left `durability: site`. With --control there is no rule."""
# Variant: --residency
# Variant: --deleted
from cluster import *
from clients_helpers import *

OLD_CONTENT, NEW_CONTENT = b"old" * 50_000, b"new" * 50_000


def check_protected_files(cluster, namespace_path, expected_names):
    """Requires that another site reads OLD_CONTENT from exactly expected_names while lon is cut off."""
    directory = cluster.get_mount("van") + namespace_path
    cluster.run_cli("sync", directory)
    check_promise(sorted(os.listdir(directory)) == expected_names, f"{namespace_path} has {os.listdir(directory)}")
    cluster.run_dev("partition", "lon")
    for name in expected_names:
        check_promise(read_file(f"{directory}/{name}") == OLD_CONTENT, f"{name} has other content")


def check_restore():
    with Cluster(mount_count=1) as cluster:
        shot = cluster.get_mount("lon") + "/shot"
        os.makedirs(shot + "/scratch/v001")
        os.mkdir(shot + "/publish")
        if not IS_CONTROL and "--residency" not in sys.argv:
            cluster.apply_policy([dict(match="/shot/scratch/**", durability="site")])
        if "--deleted" in sys.argv:
            for name in ("cache.vdb", "replaced.vdb", "overwritten.vdb"):
                write_file(f"{shot}/scratch/v001/{name}", OLD_CONTENT)
            write_file(shot + "/scratch/v001/overwritten.vdb", NEW_CONTENT)
            write_file(shot + "/scratch/v001/temporary", b"")  # Without chunks, the move gives it no new version.
            os.rename(shot + "/scratch/v001/temporary", shot + "/scratch/v001/replaced.vdb")
            for name in ("cache.vdb", "overwritten.vdb"):
                os.unlink(f"{shot}/scratch/v001/{name}")
            os.rename(shot + "/scratch/v001", shot + "/publish/v001")
            for name, *flags in (["overwritten.vdb", "--version", 1], ["replaced.vdb"], [""]):
                result = cluster.run_cli("restore", f"{shot}/publish/v001/{name}", *flags, check=False)
                check_promise(result.returncode == 0, result.stderr)
            return check_protected_files(cluster, "/shot/publish/v001", ["cache.vdb", "overwritten.vdb", "replaced.vdb"])
        for name in ("cache.vdb", "scene.usd"):
            write_file(f"{shot}/publish/{name}", OLD_CONTENT)
        timestamp = take_timestamp()
        os.rename(shot + "/publish/cache.vdb", shot + "/scratch/cache.vdb")
        write_file(shot + "/scratch/cache.vdb", NEW_CONTENT)
        write_file(shot + "/publish/scene.usd", NEW_CONTENT)
        if not IS_CONTROL and "--residency" in sys.argv:
            cluster.apply_policy([dict(match="/shot/scratch/**", confine_to=["lon", "van"])])
        cluster.run_cli("restore", shot, "--at", timestamp, "--dry-run")
        errors = [cluster.run_cli("restore", shot, "--at", timestamp, check=False).stderr for _ in range(2)]
        check_promise(not errors[-1], f"--dry-run passed, and two attempts printed {errors}")
        check_promise(os.listdir(shot + "/scratch") == ["v001"], f"scratch has {os.listdir(shot + '/scratch')}")
        check_protected_files(cluster, "/shot/publish", ["cache.vdb", "scene.usd"])


run_case(check_restore)
