#!/usr/bin/env python3
"""F6: SIGTERM ends `shotfs exec -- SCRIPT > f` between two of the script's commands, and the partial output replaces f. With --control the script runs without `exec`."""
# Variant: --sigkill
import signal
from cluster import *
from limits_helpers import NEAR_SITES
from event_helpers import wait_for_child

SCRIPT = "/bin/echo first half; echo $$ >&2; sleep 30; /bin/echo second half"


def check_killed_task():
    with Cluster(**NEAR_SITES) as cluster:
        root, other_root = cluster.get_mount("lon"), cluster.get_mount("lon", 2)
        write_file(root + "/scene.rib", b"previous version\n")
        wrapper = [] if IS_CONTROL else [BINARY, "exec", "--mount", root, "--"]
        command = ["sh", "-c", 'exec "$@" > scene.rib', "sh", *wrapper, "sh", "-c", SCRIPT]
        with subprocess.Popen(command, cwd=root, stderr=subprocess.PIPE, start_new_session=True) as task:
            script_id = int(task.stderr.readline())
            wait_for_child(script_id, "sleep")
            if "--sigkill" in sys.argv:  # Only the script and its child, as the OOM killer would.
                child_ids = subprocess.check_output(["ps", "-o", "pid=", "--ppid", str(script_id)]).split()
                for process_id in (script_id, *map(int, child_ids)):
                    os.kill(process_id, signal.SIGKILL)
            else:
                os.killpg(task.pid, signal.SIGTERM)
            assert task.wait(20) != 0
        time.sleep(1)
        content = read_file(other_root + "/scene.rib")
        check_promise(content == b"previous version\n", f"the killed task ended with {task.returncode}, and another mount reads {content!r}")


run_case(check_killed_task)
