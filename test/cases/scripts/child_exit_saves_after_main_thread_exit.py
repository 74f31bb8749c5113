#!/usr/bin/env python3
# Expected to fail.
"""F4, G11: once a writer's main thread has called pthread_exit, the exit of any child saves its partial file."""
import subprocess
from cluster import *
from saves_helpers import *

WRITER_SOURCE = r"""
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>

static void *render_frame(void *path) {
    sleep(1);
    if (write(open(path, O_WRONLY | O_TRUNC), "half", 4) != 4 || system("true") != 0) exit(1);
    kill(getpid(), SIGKILL);
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t thread;
    pthread_create(&thread, NULL, render_frame, argv[1]);
    if (argc > 2) pthread_join(thread, NULL);
    pthread_exit(NULL);
}
"""


def check_writer():
    with Cluster() as cluster:
        program = cluster.work_directory + "/writer"
        subprocess.run(["cc", "-pthread", "-x", "c", "-o", program, "-"], input=WRITER_SOURCE, text=True, check=True)
        path, other_path = get_paths(cluster, "beauty.1001.exr")
        write_file(path, b"old frame")
        subprocess.run([program, path] + ["--join"] * IS_CONTROL, timeout=60)
        content = read_file(other_path)
        check_promise(content == b"old frame", f"the writer was killed before its close, but another mount reads {content!r}")


run_case(check_writer)
