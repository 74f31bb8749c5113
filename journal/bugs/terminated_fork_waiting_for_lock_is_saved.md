# SIGTERM to a fork that waited for a lock published its partial file

- **Found by** an independent tester, a model. 1c2dda9 passes the script.
- **Symptom.** A `multiprocessing.Process` wrote half of its parent's file, and was terminated while it waited for a `Lock` or an `Event`.
  The parent's close saved that half (F6, G11). There is no pool or queue.
- **Cause.** `decodeWorkerActivity` (`mount/proc/helpers.go`) takes any untimed wait for a shared semaphore for a wait on a pool's queue,
  so `isIdleWorkerOfOpener` (`mount/workers.go`) excuses the kill. eb25588 left that case.
- **Fix.** [The exception for an opener's workers](pool_discards_file_opened_by_parent.md) is undone. The old bug gives EIO and keeps the bytes, so it is the lesser.
- **Rejected, by reasoning only.** Requiring a write elsewhere, or a sibling that reads the queue. A fork that prints its progress, or that has an idle sibling, would still publish half a file.
- **Test.** `test/cases/scripts/terminated_fork_waiting_for_lock_is_saved.py`.
