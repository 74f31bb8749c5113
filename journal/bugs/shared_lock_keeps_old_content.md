# Open: a shared lock keeps the old content under unsaved writes

- **Found by** the reviewer of the manual, a model, by testing what [an earlier fix](resize_before_lock_erases_other_ranges.md) left out. 1c2dda9 has it too.
- **Symptom.** The locked descriptor read the bytes from before another mount's save (F19).
- **Cause.** Only an exclusive lock moves a draft that was changed without range locks.
- **Fix.** Moving the draft at a shared lock [mixed two versions](reader_shared_lock_mixes_two_writers.md), which is worse, and was undone.
- **Test.** `test/cases/scripts/shared_lock_keeps_old_content.py`, expected to fail. Its control holds.
