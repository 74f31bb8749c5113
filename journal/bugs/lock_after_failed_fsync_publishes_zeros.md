# A reader's lock discarded a writer's bytes

- **Found by:** an independent tester, a model.
- **Symptom:** After a failed fsync, `flock -s FILE true` on the same mount made the writer's close publish 102,400 zeros.
- **Cause:** A lock replaced every draft whose last save had failed, for all its handles.
- **Fix:** `selectMoveRule` decides by how the draft was written. It drops only one whose unlock failed, whose lock was lost or whose writer was
  killed, as SQLite needs. The handles with changes in it then fail until they take a new lock; if no call has reported the loss yet, that lock fails
  once.
- **Test:** `test/cases/scripts/lock_after_failed_fsync_publishes_zeros.py`, `TestLockKeepsAFailedSaveThatWasWrittenWithoutALock`.
- **Cost:** None.
