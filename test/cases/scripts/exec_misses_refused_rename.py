#!/usr/bin/env python3
# Variant: --unwritable
"""C2, C4: the task wrapper exits with 0 although the rename of the new frame was refused, so the old frame is delivered.

The directory is sticky, and another user owns the old frame. With --control the renderer writes in place, and exec counts the denied open.
With --unwritable the frame is renamed into a directory that the user may not write."""
from cluster import *
from clients_helpers import *

RENDERER = """
import os, sys
frame_path, output_path = sys.argv[1:]
try:
    with open(output_path, "wb") as output:
        output.write(b"new")
    os.rename(output_path, frame_path)
except OSError:
    pass
"""


def check_task():
    with Cluster(mount_count=1) as cluster:
        directory = cluster.get_mount("lon") + "/frames"
        frame_path = directory + "/beauty.1001.exr"
        os.mkdir(directory)
        os.chmod(directory, 0o1777)
        write_file(frame_path, b"old")
        output_path = directory + "/beauty.1001.tmp.exr"
        if "--unwritable" in sys.argv:
            os.mkdir(directory + "/work")
            os.chmod(directory + "/work", 0o777)
            os.chmod(directory, 0o755)
            output_path = directory + "/work/beauty.1001.exr"
        os.symlink(shutil.which(BINARY), cluster.work_directory + "/shotfs")
        wrapper = shutil.copy(os.environ["SHOTFS_SOURCE"] + "/examples/farm-task.sh", cluster.work_directory)
        options = dict(WITHOUT_KEY, env={"PATH": cluster.work_directory + ":/usr/bin:/bin"}, cwd="/", capture_output=True, text=True)
        result = subprocess.run([wrapper, directory, directory, "1001", "python3", "-c", RENDERER,
                                 frame_path, frame_path if IS_CONTROL else output_path], **options)
        assert result.returncode == 0 or "permission denied" in result.stderr.lower() or "not permitted" in result.stderr, result.stderr
        check_promise(result.returncode != 0 or read_file(frame_path) == b"new", "farm-task.sh exited with 0, and the frame is the old one")
        # The user's own renames in a sticky directory are no failures.
        os.chmod(directory, 0o1777)
        cluster.run_cli("exec", "--mount", directory, "--", "sh", "-ec", f"cd {directory}; echo > a; echo > b; mv a b; mv b c; cat {frame_path}", **WITHOUT_KEY)


run_case(check_task)
