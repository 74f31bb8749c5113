#!/usr/bin/env python3
"""O8, G2: an heir on an old meta backup retires the only site with the current namespace, although its volumes' stamps show that it is behind."""
# Variant: --restored
from operator_helpers import *
from event_helpers import EVENT_TIMEOUT


def read_stamped_position(cluster, volume):
    """Returns the position in van's stream that the stamp of volume has."""
    vector = json.loads(read_file(cluster.get_data_directory(volume) + "/chunks/stamp-v1")).get("appliedVector", [])
    return int(vector[2]) if len(vector) > 2 else 0


def check_outdated_heir():
    with Cluster(mount_count=1, **TWO_SITES) as cluster:
        write_frames(cluster.get_mount("van") + "/shot", 2, prefix="earlier")
        time.sleep(3)
        back_up_meta_nodes(cluster, "lon")
        earlier_position = read_stamped_position(cluster, "lon-volume-1")
        frames = write_frames(cluster.get_mount("van") + "/shot", 10)
        if IS_CONTROL:  # The backup also lacks a record of lon's own stream.
            write_frames(cluster.get_mount("lon") + "/own", 1)
        time.sleep(4)  # The stamps of lon's volumes cover the saves.
        for name in list_node_names(cluster, "lon", "volume"):
            wait_until(lambda: read_stamped_position(cluster, name) >= earlier_position + len(frames), EVENT_TIMEOUT)
        cluster.run_dev("kill", "lon")
        cluster.run_dev("partition", "van")
        restore_meta_disks(cluster, "lon")
        start_nodes(cluster, list_node_names(cluster, "lon", "volume"))
        start_nodes(cluster, list_node_names(cluster, "lon", "meta"), *(["--restored"] if "--restored" in sys.argv and not IS_CONTROL else []))
        time.sleep(10)
        problems = get_status(cluster)["problems"]
        retirement = cluster.run_cli("site", "retire", "van", "--heir", "lon", check=False)
        print("problems:", problems, "\nsite retire:", retirement.returncode, retirement.stdout, retirement.stderr)
        cluster.run_dev("heal")
        if not poll_until(lambda: get_site_status(cluster, "lon")["state"] == "ready", 40, 0.5):
            raise RuntimeError(f"lon does not serve: {get_status(cluster)['problems']}")
        restart_mount(cluster, "lon")
        failures = list_unreadable_files(cluster.get_mount("lon") + "/shot", frames)
        check_promise(not failures, f"site retire without --force exited with {retirement.returncode}, and {len(failures)} of {len(frames)} saved frames are gone: {failures[:2]}")


run_case(check_outdated_heir)
