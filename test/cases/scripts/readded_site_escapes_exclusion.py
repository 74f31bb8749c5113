#!/usr/bin/env python3
"""R10: a site that is retired and added again under its name is no longer covered by `exclude_from`, although `policy show` still names it."""
from operator_helpers import *


def check_exclusion_after_site_returns():
    with Cluster(mount_count=1) as cluster:
        rules = [dict(name="embargo", match="/finale/**", exclude_from=["mum"])]
        cluster.apply_policy(rules)
        earlier_frames = write_frames(cluster.get_mount("lon") + "/finale", 3, prefix="earlier")
        # mum is destroyed and retired, and returns as a new site with empty disks and a new ID.
        cluster.run_dev("kill", "mum")
        old_names = list_node_names(cluster, "mum", "meta", "volume", "mount")
        erase_disks(cluster, old_names)
        cluster.run_cli("site", "retire", "mum", "--heir", "lon", "--force")
        remove_location_from_config(cluster, "mum")
        for name in os.listdir(cluster.directory + "/certificates"):
            if name.startswith("mum-"):
                os.remove(f"{cluster.directory}/certificates/{name}")
        start_nodes(cluster, add_site_to_config(cluster, "mum", 4))
        cluster.run_cli("site", "add", "mum")
        if IS_CONTROL:  # Applying the unchanged policy again binds the name to the new ID.
            cluster.apply_policy(rules)
        cluster.run_dev("start", "mum")
        wait_until_healthy(cluster)
        time.sleep(3)
        later_frames = write_frames(cluster.get_mount("lon") + "/finale", 10, prefix="later")
        cluster.run_cli("sync", cluster.get_mount("mum"))
        frames = {**earlier_frames, **later_frames}
        stored_bytes = get_site_status(cluster, "mum")["stored_bytes"]
        readable_count = len(frames) - len(list_unreadable_files(cluster.get_mount("mum") + "/finale", frames))
        check_promise(readable_count == 0 and not stored_bytes,
                      f"the policy excludes mum, but mum read {readable_count} of {len(frames)} embargoed frames and stores {stored_bytes} bytes of them")


run_case(check_exclusion_after_site_returns)
