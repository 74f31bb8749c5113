# A shared lock kept the old content under unsaved writes

- **Found by** the reviewer of the manual, a model, by testing what [an earlier fix](resize_before_lock_erases_other_ranges.md) left out. 1c2dda9 has it too.
- **Symptom.** The locked descriptor read the bytes from before another mount's save (F19).
- **Cause.** Only an exclusive lock moved a draft that was changed without range locks.
- **Failed attempt.** Moving the draft at every shared lock [mixed two versions](reader_shared_lock_mixes_two_writers.md), because the locker can be a reader that shares a writer's draft.
- **Fix.** A shared lock moves the draft if its own open has made all the unsaved overwrites. Comparing processes would not do: one thread can read under a lock while another writes without one.
- **Test.** `test/cases/scripts/shared_lock_keeps_old_content.py`. Its third case and `reader_shared_lock_mixes_two_writers.py` check the opposite.
