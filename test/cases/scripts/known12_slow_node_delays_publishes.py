#!/usr/bin/env python3
# Expected to fail.
"""B3, G5, G16: with one slow, stalled or erased node at lon, a publish takes over 5 s or fails.

Arguments select the faults; see FAULTS. The default starves the leader, and leaves the other voters too little CPU to succeed it.
It makes three attempts, because an election can end the starvation.
With --control no fault is injected."""
import signal
from concurrent.futures import ThreadPoolExecutor
from storage_helpers import *
from meta_helpers import *

SITES, FAULT_DURATION = THREE_SITES["sites"], 20


def select_meta_node(cluster, is_leader):
    leader = get_leader(cluster, "lon")
    return leader if is_leader else next(name for name in ("lon-meta-1", "lon-meta-2") if name != leader)


@contextlib.contextmanager
def prepare_disk_stalls(cluster, is_leader, stall_duration):
    """strace delays each fsync and fdatasync of a meta node by stall_duration seconds."""
    pid = cluster.list_nodes()[select_meta_node(cluster, is_leader)]["pid"]

    def inject_fault(deadline):
        injection = f"inject=fsync,fdatasync:delay_enter={int(stall_duration * 1e6)}"
        tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=fsync,fdatasync", "-e", injection, "-p", str(pid)])
        time.sleep(deadline - time.monotonic())
        assert tracer.poll() is None, "strace has exited"
        tracer.terminate()
        tracer.wait()

    yield inject_fault


@contextlib.contextmanager
def prepare_throttling(cluster, is_leader, stop_duration, run_duration):
    """Like a CPU quota, this lets a meta node run for run_duration seconds after every stop_duration."""
    pid = cluster.list_nodes()[select_meta_node(cluster, is_leader)]["pid"]

    def inject_fault(deadline):
        while (remaining := deadline - time.monotonic()) > 0:
            is_ramping_up = remaining > FAULT_DURATION - 4  # Late messages raise the followers' election timeout.
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.4 if is_ramping_up else stop_duration)
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.15 if is_ramping_up else run_duration)

    yield inject_fault


@contextlib.contextmanager
def prepare_starved_voters(cluster):
    """The followers run for a third of the time, in intervals that are too short to delay a publish by themselves."""
    leader = get_leader(cluster, "lon")
    follower_pids = [node["pid"] for name, node in cluster.list_nodes().items() if name.startswith("lon-meta-") and name != leader]

    def throttle_followers(deadline):
        while time.monotonic() < deadline:
            for signal_number, duration in (signal.SIGSTOP, 0.2), (signal.SIGCONT, 0.1):
                for pid in follower_pids:
                    os.kill(pid, signal_number)
                time.sleep(duration)

    with prepare_throttling(cluster, True, 0.6, 0.01) as throttle_leader, ThreadPoolExecutor() as pool:
        yield lambda deadline: [task.result() for task in [pool.submit(throttle, deadline) for throttle in (throttle_leader, throttle_followers)]]


@contextlib.contextmanager
def prepare_volume_loss(cluster, verb):
    def inject_fault(deadline):
        cluster.run_dev(verb, "lon-volume-2")
        time.sleep(deadline - time.monotonic())

    yield inject_fault


@contextlib.contextmanager
def prepare_erased_voter(cluster):
    write_file(path := cluster.get_mount("lon") + "/filler", b"")
    for _ in range(1200):  # 72 MB of Raft log, so that the voter needs a checkpoint.
        os.setxattr(path, "user.filler", os.urandom(60_000))
    name = select_meta_node(cluster, True)

    def inject_fault(_):
        erase_volume(cluster, name)
        cluster.run_dev("start", name)

    yield inject_fault


FAULTS = dict(
    stalled_leader_disk=lambda cluster: prepare_disk_stalls(cluster, True, FAULT_DURATION),
    stalled_follower_disk=lambda cluster: prepare_disk_stalls(cluster, False, FAULT_DURATION),
    slow_leader_disk=lambda cluster: prepare_disk_stalls(cluster, True, 0.6),
    slow_follower_disk=lambda cluster: prepare_disk_stalls(cluster, False, 0.6),
    starved_leader=lambda cluster: prepare_throttling(cluster, True, 0.6, 0.01),
    starved_voters=prepare_starved_voters,
    starved_follower=lambda cluster: prepare_throttling(cluster, False, 0.35, 0.01),
    dead_striped_volume=lambda cluster: prepare_volume_loss(cluster, "kill"),
    paused_striped_volume=lambda cluster: prepare_volume_loss(cluster, "pause"),
    erased_voter=prepare_erased_voter,
)


def measure_publishes(fault):
    """Returns the longest time from the start of a publish until a mount of lon has read it, the publish count, and the errors."""
    with Cluster(volume_nodes=6 if "striped" in fault else 3) as cluster, FAULTS[fault](cluster) as inject_fault:
        directory = "/shows/kestrel/shots/010/comp"
        os.makedirs(cluster.get_mount("lon") + directory)
        sync_sites(cluster, *SITES)
        stop, latencies, errors = threading.Event(), [], []

        def save_frame(mount, name):
            write_file(f"{mount}{directory}/{name}.exr", os.urandom(300_000))

        def publish_manifest(mount, name):
            start_time, path = time.monotonic(), f"{directory}/{name}.json"
            write_file(mount + path, b"{}")
            reader_path = cluster.get_mount("lon", 1 + len(latencies) % 2) + path
            poll_until(lambda: call_timed(read_file, reader_path)[0] is None, 40)
            latencies.append(time.monotonic() - start_time)

        def repeat_call(function, mount):
            while not stop.wait(0.2):
                error, _ = call_timed(function, mount, os.urandom(6).hex())
                errors.extend([f"{function.__name__}: {describe_error(error)}"] if error else [])

        threads = [threading.Thread(target=repeat_call, args=(function, cluster.get_mount(site, index)))
                   for site in SITES for index in (1, 2) for function in (save_frame, publish_manifest)]
        for thread in threads:
            thread.start()
        try:
            time.sleep(2)
            deadline = time.monotonic() + FAULT_DURATION
            if not IS_CONTROL:
                inject_fault(deadline)
            time.sleep(max(0, deadline - time.monotonic()))
        finally:
            stop.set()
            for thread in threads:
                thread.join()
        return max(latencies), len(latencies), errors


def check_publishes():
    for fault in [argument for argument in sys.argv[1:] if argument != "--control"] or ["starved_voters"] * 3:
        latency, count, errors = measure_publishes(fault)
        print(result := f"{fault}: the longest of {count} publishes took {latency:.1f} s; errors: {sorted(set(errors))}", flush=True)
        check_promise(latency <= 5 and not errors, result)


run_case(check_publishes)
