# A merged save removed a failed save whose range it lacked

- **Found by:** the tester of the mount and clients, a model.
- **Symptom:** After one process's unlock failed, another's fsync removed that failed save, and the file lacked its range.
- **Cause:** The unlock took the range out of the draft's record, but the next save still counted as covering the draft's failed saves.
- **Fix:** The draft cannot be saved until a lock [takes the range out](lock_after_failed_save_drops_other_range.md), which also detaches its failed
  saves. They stay listed.
- **Test:** `test/cases/scripts/merged_save_drops_failed_range.py`, `TestLockAfterFailedUnlockKeepsOnlyTheRangesThatAreStillLocked`.
- **Cost:** As in that entry.
