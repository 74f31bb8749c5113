# Open: the end of a pool discards a file that its owner has opened

- **Found by:** a tester of the mount, a model. 1c2dda9 has it too.
- **Symptom:** After `logging.basicConfig(filemode="w")` and `with Pool()`, 11 of 40 jobs exited with 0 and left no file.
- **Cause:** [The exception for idle workers](idle_pool_worker_discards_output.md) covered only a job's standard output and error.
- **Tried, and undone:** SIGTERM to a worker in a call on its queue was no kill of a writer if its parent had the file open. A wait for a lock is the same call, so that
  [published partial files](terminated_fork_waiting_for_lock_is_saved.md) without an error. So did [accepting a write elsewhere](terminated_fork_publishes_partial_file.md) as the end of a task.
- **Decision:** Here the parent's close gives EIO, which `logging` ignores, and `shotfs errors` has the bytes. On a busy machine the fix also gained little:
  the tester's job lost 9 of 40 files with it and 8 of 40 without, in one run each.
- **Test:** `test/cases/scripts/pool_discards_file_opened_by_parent.py`, which terminates the workers in every run, and `exiting_pool_worker_discards_opened_file.py`.
  Both are expected to fail. The cases `busy_workers` and `killed_opener` must still pass, and are now in `interrupted_pool_saves_partial_output.py`.
- **Review of the test.** A model that did not write it: its wait for sleeping workers makes it weaker than the job of the symptom, which the second script runs. Together they are as strict.
