"""Waits for the observable state of a cluster or a process. Each one fails the script if it times out."""
import datetime, json, os, re, subprocess, tempfile
from cluster import read_file, wait_until

# It is far above any expected wait, for loaded machines.
EVENT_TIMEOUT = 90
STATUS_INTERVAL = 0.5


def get_status(cluster):
    return json.loads(cluster.run_cli("status", "--json", check=False).stdout)


def wait_for_link_state(cluster, state, is_selected):
    """Waits until status reports state for each link for which is_selected(source, destination) is true."""
    def has_state():
        return {link["state"] for link in get_status(cluster)["links"] if is_selected(link["from"], link["to"])} == {state}

    wait_until(has_state, EVENT_TIMEOUT, STATUS_INTERVAL)


def wait_for_partition(cluster, *sites):
    """Waits until both sides have detected `dev partition` of sites. A starved leader needs longer than the outage timeout for that."""
    wait_for_link_state(cluster, "unreachable", lambda *ends: set(sites) <= set(ends))


def wait_for_site_loss(cluster, site):
    """Waits until every other site has detected `dev kill` of site."""
    wait_for_link_state(cluster, "unreachable", lambda _, destination: destination == site)


def wait_for_reconnection(cluster):
    """Waits until every site reaches every other."""
    wait_for_link_state(cluster, "ready", lambda _, destination: destination != "bucket")


def get_site_status(cluster, site):
    return next(entry for entry in get_status(cluster)["sites"] if entry["name"] == site)


def wait_for_site_field(cluster, site, key):
    """Returns a field of the site's status, such as "leader". status omits it during an election, and if the nodes take over 2 s to answer."""
    values = []

    def read_field():
        values.append(get_site_status(cluster, site)[key])
        return values[-1] not in (None, "")

    wait_until(read_field, EVENT_TIMEOUT, STATUS_INTERVAL)
    return values[-1]


def wait_until_rebuildable(cluster, site):
    """Waits until site has a leader and reaches the bucket."""
    wait_for_site_field(cluster, site, "leader")
    wait_for_link_state(cluster, "ready", lambda *ends: ends == (site, "bucket"))


def wait_for_client_count(cluster, site, client_count):
    """Waits until site has client_count leases, as after the expiry of a paused mount's."""
    wait_until(lambda: get_site_status(cluster, site)["client_count"] == client_count, EVENT_TIMEOUT, 1)


def wait_until_writable(mount_point):
    """Waits until a mount that was paused or cut off has a lease, and creates an empty directory in mount_point."""
    def create_directory():
        try:
            return tempfile.mkdtemp(prefix="probe-", dir=mount_point)
        except OSError:
            return None

    wait_until(create_directory, EVENT_TIMEOUT, 0.2)


def wait_for_reload(cluster):
    """Waits until each running node, mount and emulator has read the latest edit of shotfs.yaml, which must have changed its text."""
    edit_time = os.stat(cluster.directory + "/shotfs.yaml").st_ctime

    def has_read_edit(node):
        if node["role"] in ("bucket", "monitor") or node["state"] != "running" or os.stat(f"{cluster.directory}/run/{node['name']}.pid").st_mtime > edit_time:
            return True
        times = re.findall(rb'time=(\S+) level=\w+ msg="(?:reloaded the|keeping the previous) configuration"', read_file(node["log"]))
        return times and datetime.datetime.fromisoformat(times[-1].decode()).timestamp() > edit_time

    wait_until(lambda: all(map(has_read_edit, cluster.list_nodes().values())), EVENT_TIMEOUT, STATUS_INTERVAL)


def wait_for_system_call(thread_id, name):
    """Waits until a thread, or the main thread of a process, sleeps in the system call name."""
    wait_until(lambda: f"sys_{name}+".encode() in read_file(f"/proc/{thread_id}/stack"), EVENT_TIMEOUT, 0.01)


def wait_for_child(process_id, program):
    """Waits until a child of process_id has executed program."""
    command = ["ps", "-o", "comm=", "--ppid", str(process_id)]
    wait_until(lambda: program in subprocess.run(command, capture_output=True, text=True).stdout.split(), EVENT_TIMEOUT)
