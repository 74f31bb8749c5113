# A lock after a failed unlock dropped another process's range

- **Found by:** an independent tester, a model.
- **Symptom:** One process's unlock failed in a cut. Its next lock dropped a second process's write, whose fsync, unlock and close succeeded.
- **Cause:** That of [lock_after_failed_fsync_publishes_zeros](lock_after_failed_fsync_publishes_zeros.md).
- **Fix:** If a written range is still locked, the lock applies the draft to the current version without the ranges whose unlock failed. Saving the
  whole draft again was dropped: another mount may have locked and changed those since.
- **Test:** `test/cases/scripts/lock_after_failed_save_drops_other_range.py`, `TestLockAfterFailedUnlockKeepsOnlyTheRangesThatAreStillLocked`.
- **Cost:** Between the failed unlock and the next lock, every save of that draft fails.
