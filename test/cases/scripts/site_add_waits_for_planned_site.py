#!/usr/bin/env python3
"""O6, G16: `site add` never ends while the configuration has a further new site whose nodes have not been started yet.

The control configures only the site that it adds."""
from operator_helpers import *


def check_addition():
    with Cluster(mount_count=1, **ONE_SITE) as cluster:
        root = cluster.get_mount("lon")
        write_frames(root + "/shot", 1)
        van_nodes = add_site_to_config(cluster, "van", 2)
        if not IS_CONTROL:
            add_site_to_config(cluster, "mum", 3)
        start_nodes(cluster, van_nodes)
        try:
            addition = cluster.run_cli("site", "add", "van", check=False, timeout=20)
        except subprocess.TimeoutExpired:
            try:
                write_file(root + "/manifest.json", b"{}")
                outcome = "succeeds"
            except OSError as error:
                outcome = f"fails ({error.strerror})"
            raise Violation(f"`site add van` has not returned after 20 s, and a save at lon {outcome}: {get_status(cluster)['problems']}")
        write_file(root + "/manifest.json", b"{}")
        return (addition.stdout + addition.stderr).strip()


run_case(check_addition)
