#!/usr/bin/env python3
"""G16, M2, O6: while a second site copies the namespace, every save at the first site fails, although its bucket and all its nodes work."""
import threading
from concurrent.futures import ThreadPoolExecutor
from operator_helpers import *
from event_helpers import wait_for_reload


def check_saves_during_site_add():
    with Cluster(mount_count=1, **ONE_SITE) as cluster:
        root = cluster.get_mount("lon")
        with ThreadPoolExecutor(16) as pool:  # 19 MB of namespace over 2 Mbit/s stand for a large namespace on a real link.
            list(pool.map(lambda index: write_frames(f"{root}/notes{index}", 20, size=60_000), range(16)))
        names = add_site_to_config(cluster, "van", 2)
        edit_config(cluster, lambda text: text.replace("links:\n", "links:\n  - between: [lon, van]\n    round_trip: 160ms\n    bandwidth: 2Mbit/s\n"))
        wait_for_reload(cluster)
        start_nodes(cluster, names)
        addition = None if IS_CONTROL else subprocess.Popen([cluster.binary, "site", "add", "van"], env=cluster.env, stdout=subprocess.DEVNULL)
        try:
            is_member = lambda: any((link["from"], link["to"]) == ("lon", "van") and link["lag_records"] is not None for link in get_status(cluster)["links"])
            assert IS_CONTROL or poll_until(is_member, 60, 0.2), "lon has not committed the addition"
            start_time = time.monotonic()
            write_file(root + "/manifest.json", b"{}")
        except OSError as error:
            raise Violation(f"a save at lon failed after {time.monotonic() - start_time:.0f} s ({error.strerror}) while lon was "
                            f"{get_site_status(cluster, 'lon')['state']!r}: {cluster.run_cli('errors', root, check=False).stdout.strip()[-300:]}")
        finally:
            if addition:
                addition.kill()


run_case(check_saves_during_site_add)
