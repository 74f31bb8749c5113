"""A pool that is terminated while one of its workers, which has printed, is still starting."""
from cluster import *

JOB = f"""
import multiprocessing, sys
context = multiprocessing.get_context("fork")
first_start, has_printed = context.Lock(), context.RawValue("b")

def initialize_worker():
    if first_start.acquire(block=False):
        if {not IS_CONTROL}:
            print("no GPU was found", file=getattr(sys, sys.argv[1]), flush=True)
        while True:  # A slow import.
            has_printed.value = 1

with context.Pool(2, initialize_worker) as pool:
    while not has_printed.value:
        pool.apply(abs, [1])
    print("all frames are good", flush=True)
"""


def run_starting_worker(path, other_path, stream_name):
    write_file(path, b"old report\n")
    subprocess.run(["bash", "-c", '"$@" >"$0" 2>&1', path, sys.executable, "-c", JOB, stream_name], check=True)
    check_promise(b"are good" in read_file(other_path), f"the job exited with 0, but the file has {read_file(other_path)}")
