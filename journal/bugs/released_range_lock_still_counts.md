# A released range lock made failed saves manual

- **Found by:** an independent tester, a model.
- **Symptom:** After a range was locked and unlocked, another process's failed save was not retried.
- **Cause:** A holder left the table only when it unlocked the whole file.
- **Fix:** The table has the granted ranges, and a holder without any is removed.
- **Test:** `test/cases/scripts/released_range_lock_still_counts.py`, `TestLockTableFollowsTheGrantedRanges`.
- **Cost:** None.
