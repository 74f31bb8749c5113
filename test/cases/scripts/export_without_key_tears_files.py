#!/usr/bin/env python3
# Expected to fail.
"""C11: `export` by a user without a key truncates or zero-pads a file that is re-rendered meanwhile, and exits with 0."""
import os, threading
from cluster import *
from clients_helpers import *

FRAME_COUNT, WRITER_COUNT, ROUND_COUNT = 200, 40, 40


def build_frame(version):
    """Versions alternate between two sizes, and each names its number."""
    return b"%08d" % version * (1000 + version % 2 * 1000)


def check_export():
    with Cluster() as cluster:
        source, rendered = cluster.get_mount("lon") + "/shot", cluster.get_mount("lon", 2) + "/shot"
        os.mkdir(source)
        names = [f"beauty.{1001 + index}.exr" for index in range(FRAME_COUNT)]
        is_finished, first_pass = threading.Event(), threading.Barrier(WRITER_COUNT + 1)

        def render_frames(own_names):
            for version in range(1, 10_000):
                for name in own_names:
                    write_file(f"{rendered}/{name}", build_frame(version))
                if version == 1:
                    first_pass.wait()
                if is_finished.is_set():
                    return

        writers = [threading.Thread(target=render_frames, args=(names[index::WRITER_COUNT],)) for index in range(WRITER_COUNT)]
        for writer in writers:
            writer.start()
        output_directory = cluster.work_directory + "/output"
        os.mkdir(output_directory)
        os.chmod(output_directory, 0o777)
        try:
            first_pass.wait(60)
            for round_index in range(ROUND_COUNT):
                destination = f"{output_directory}/{round_index}"
                # The control has the same load, and exports with a key.
                if cluster.run_cli("export", source, destination, check=False, **({} if IS_CONTROL else WITHOUT_KEY)).returncode != 0:
                    continue
                for name in names:
                    content = read_file(f"{destination}/{name}")
                    expected = build_frame(int(content[:8]))
                    check_promise(content == expected, f"export {round_index + 1} exited with 0, but {name} has {len(content)} bytes "
                                  f"({content.count(0)} of them NUL) of version {int(content[:8])}, whose size is {len(expected)}")
        finally:
            is_finished.set()
            for writer in writers:
                writer.join()


run_case(check_export)
