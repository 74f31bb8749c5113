#!/usr/bin/env python3
"""R10 (known bug 23): a site that returns from a cut receives the inline bytes of files from which a rule has excluded it meanwhile.

The site never had those bytes. The file was deleted, with `keep_versions: 0`, or is still current (--current). The control applies the rule before the save."""
from operator_helpers import *
from storage_helpers import list_files_containing


def check_residency():
    with Cluster(mount_count=1) as cluster:
        finale, marker = cluster.get_mount("lon") + "/finale", os.urandom(32)
        rules = [dict(match="/finale/**", keep_versions=0), dict(match="/finale/**", exclude_from=["mum"])]
        os.mkdir(finale)
        cluster.run_dev("partition", "mum")
        time.sleep(2)  # The emulator delivers the bytes that were sent before the link was found silent.
        cluster.run_dev("kill", "mum")
        cluster.apply_policy(rules if IS_CONTROL else rules[:1])
        time.sleep(2)
        write_file(finale + "/script.txt", marker + os.urandom(1000))
        cluster.apply_policy(rules)
        time.sleep(10)  # Placement moves the bytes to the allowed volumes.
        if "--current" not in sys.argv:
            os.remove(finale + "/script.txt")
            time.sleep(5)
        assert not list_files_containing(cluster.get_data_directory("mum-*"), marker)
        cluster.run_dev("heal")
        cluster.run_dev("start", "mum")
        wait_until(lambda: cluster.run_cli("sync", cluster.get_mount("mum"), check=False).returncode == 0, 30)
        holders = list_files_containing(cluster.get_data_directory("mum-*"), marker)
        check_promise(not holders, f"after the rule was applied, the bytes arrived in {[os.path.relpath(path, cluster.directory) for path in holders]}")


run_case(check_residency)
