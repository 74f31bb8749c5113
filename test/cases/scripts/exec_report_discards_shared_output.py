#!/usr/bin/env python3
"""B10, F6: a signal ends a command that never wrote to its standard error. `shotfs exec` prints its report there, and its exit discards that file.

With --control the command exits with 137 instead."""
from cluster import *

ENDING = "exit 137" if IS_CONTROL else "kill -9 $$"
BATCH = f"""
exec > "$1" 2>&1
for frame in 1 2 3; do
    "$0" exec --mount . -- sh -c 'exec 3> frame$0.exr; echo pixels >&3; [ $0 != 2 ] || {ENDING}' $frame
    echo "frame $frame: $?"
done
exit 0
"""


def check_batch_summary(path, other_path):
    write_file(path, b"previous summary\n")
    subprocess.run(["sh", "-c", BATCH, BINARY, path], cwd=os.path.dirname(path), check=True)
    content = read_file(other_path)
    results = [line for line in content.splitlines() if line.startswith(b"frame ")]
    check_promise(results == [b"frame 1: 0", b"frame 2: 137", b"frame 3: 0"], f"the batch exited with 0, and its summary has {content}")


def check_json_report(path, other_path):
    for script, exit_code in (("true", 0), (ENDING, 137)):
        command = ["sh", "-c", '"$0" exec --json --mount . -- sh -c "$2" 2> "$1"', BINARY, path, script]
        assert subprocess.run(command, cwd=os.path.dirname(path)).returncode == exit_code
        report = json.loads(read_file(other_path))
        check_promise(report["exit_code"] == exit_code, f"exec exited with {exit_code}, and its report has {report}")


run_file_cases(globals())
