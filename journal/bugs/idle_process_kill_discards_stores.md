# The kill of an idle process discarded finished stores to a mapping

- **Found by:** a tester of the mount, a model. 1c2dda9 does not have it.
- **Symptom:** SIGTERM to a process that merely had the file open with `O_RDWR` gave another's `msync` EIO. SIGTERM to daemon workers that had finished
  every task left the old version, and their job exited with 0.
- **Cause:** A store counted for every opener that could have mapped the file. A fork counted as a pool's worker only after a write call.
- **Fix:** An opener that SIGTERM ends is no writer if it is an idle worker of another opener that lives.
  A terminated fork is also a worker if it waits for its queue or posts a shared semaphore (`mount/killedmappers.go`).
- **Still open:** [The reader](terminated_reader_discards_stores.md), whose fix is undone.
- **Test:** `test/cases/scripts/idle_process_kill_discards_stores.py`. Unlike the tester's, its job waits until the workers sleep: one that is
  terminated before it is back at its queue cannot be told from one that has a task.
- **Review of the test.** A model that did not write it: the wait makes it weaker than the tester's. The job without it is restored in the open
  `exiting_pool_worker_discards_opened_file.py`, because nothing excludes that race. It lost 0 of 26 files on a busy machine.
